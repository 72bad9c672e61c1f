# X3604: a retired gate passed on none of its kept answers

**Found by** the record of clients' requests under faults, on real processes.

**How it showed.** `ebbgate retire` returned, and the machine was switched off, as its help allows. 21 of 48 repeats got `answer_failed`, and all 48 when every gate was replaced that way.

**Cause.** Only SIGTERM started a hand-over.

**Fix.** A gate that finds itself out of the roster takes no more answers from others, and passes on its own. A renumbering can hide that it has left, so 3 s with no seat counts too. Its reports say `Keeps` from when it joins until it has done so. The leader lists a retired machine for as long as it hears that, and `retire` waits for the list. Now none of 48 fails.

The gate keeps its memos and its copies, and counts as retired, so the proofs of a key's one answer are as before. If it is uncordoned and an answer comes back to it, it takes up that answer's count of moves.

**Not chosen.** Passing on before it leaves: a gate cannot tell a retirement from a cordon, and a cordoned gate may be another's only heir.

**Tests.** `TestAMachineCanBeSwitchedOffAsSoonAsRetireReturns` (`e2e`), `TestAGateThatLeavesTheRosterPassesOnItsAnswers` (`serve/router`), `TestAnAnswerThatComesBackCountsItsMoves` (`serve/gate`).

**Cost.** `retire` returns later by the time of the hand-over, and up to a second more.

A change of leader during the hand-over is [X4704](X4704-retire-returns-early-at-a-new-leader.md).

**Lead, from reading.** `retire` also returns, with only a warning in the gate's log, if no gate took the answers.
