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

**What that left.** A client that sent no such header still streamed beside its successor. So did one that was back within 3 s, if neither client named its tries. Making that one wait gave it gaps of 4 s after one router's death, and giving all plain retries the full 2 s changed nothing.

**The second fix.** Routers can only guess who is there, but the gate knows who reads. When a request joins a run that is not whole, the gate closes the run's other streams. Their routers attach again, are told that the run is held, and wait. A peer passes that word home. A client that resumes under another name than the holder's also no longer moves a run whose gate the controllers still hear. Nodes of 0.6.0 ignore the new fields, and behave as before. [X7601](X7601-link-fails-as-an-answer-changes-hands.md) is what is left.

**Tests.** `TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit`, `TestTwoPlainClientsOfAKeyGetItsAnswerThroughTwoFaults`, which failed before the second fix, `TestAClientThatHidesItsAbsenceDoesNotStreamBesideItsSuccessor` and `TestAGateStreamsACallersKeyToOneClientAtATime`.

**Cost.** A displaced client pauses until the answer is whole. A move after a second's silence asks the table once more.
A stream that the gate closes counts as a broken link in its router's metrics. A client that resumes under another name, just as its gate falls silent, waits for the controllers to notice that, about 1.7 s.
