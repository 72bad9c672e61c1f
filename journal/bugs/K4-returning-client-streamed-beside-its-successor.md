# A returning client streamed beside its successor

**Found by** the simulation of a key's clients, in virtual time.

**How it showed.** A second client took over while the first was away for 4 s. Both then streamed, and after a split one got `answer_failed`.

**Cause.** A client with text never yielded to another reader, and could always move the answer. A move goes on from the mover's text, which the other client may be past.

**Fix.** Only the record's `By` streams, or moves the answer at once. Any other client waits, with or without text. One that names no call takes a random try number when it comes second, so the first can tell that it was displaced. A request that has had no token for a second reads the record before it moves the run.

| Failures | Before | After |
|---|---|---|
| That case, clients that name their tries, of 400 | 298 | 0 |
| That case, clients that do not, of 400 | 308 | 0 |
| Clients that cannot join, of 10,013 in random worlds | 35 | 30 |

Of those 30, 22 are in worlds whose table may lose its data, where a client with no text can claim the key first.

**What that broke.** A check of the fix found a lone client taken for a displaced one, with gaps of 5 and 13 s: it had resumed a plain retry, or had come back through another `connect`. Now a client that resumes counts as displaced only if `Ebbgate-Waited-Ms` says that it was away for long enough (`TestALoneClientThatResumesUnderAnotherNameIsNotKeptWaiting`).

**What is still open.** A client that sends no such header streams beside its successor, as before. If neither client names its tries, the second joins after 0.1 s, since it looks like an SDK's retry. Making the first wait then left 27 of the 35, but gave it gaps of 4 s after one router's death, where 3 s are promised. So a first client that is back within 3 s still streams beside it. Giving all plain retries the full 2 s changed nothing in the random worlds.

**Tests.** `TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit`. `TestTwoPlainClientsOfAKeyGetItsAnswerThroughTwoFaults` shows the rest.

**Cost.** A displaced client pauses until the answer is whole. A move after a second's silence asks the table once more.
