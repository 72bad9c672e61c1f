# X4306: a rolling restart lost answers that had moved

**Found by** the second check of runs and origins, on real processes.

**How it showed.** A gate was paused for 3 s, so its answers moved. After each gate had restarted in turn, 10 to 12 of 24 repeats got `answer_failed`.

**Cause.** The paused gate had finished its own runs too, and passed them on. Each displaced the sealed run as its key's latest, and a gate passed on only the latest.

**Fix.** A gate passes on every whole run, since it cannot tell which was sealed. An inherited run does not displace a whole one of a later turn.

**Test.** `TestEveryWholeRunOfAKeyIsPassedOn` (`serve/gate`).

**Cost.** A run that was never sealed is carried too.
