# X9311: a client that returns fails its successor (open for clients with no `Ebbgate-Waited-Ms`)

**Found by** the record of clients' requests. 0.6.0 has it too.

**How it showed.** Neither of a key's two clients sends `Ebbgate-Try`. The first hangs up, and the second takes over. The run's gate or peer is lost just as the first resumes, which then moves the answer from its shorter text. The second gets `answer_failed`.

**Cause.** A client that had been away for under 3 s took the holder for itself under another name. It waited only while the controllers heard the run's gate, and nothing vouches for a peer's gate or a dead one.

**Fix.** Such a client leaves the move to the holder, by `awaitMove`, if the record was written after its own last token and neither names a call. It takes over once the run has been out of reach for 1 s, and the record is 2 ticks old.
The fix only adds a wait. `Finish` still keeps a key to one answer.

| Second clients that failed, on separate processes | Before | After |
|---|---|---|
| Every gate is killed for 4 s, and the first was away for 1.5 s | 8 of 8 | 0 of 8, twice |
| One of two gates freezes, and the first was away for 2.5 s | 5 of 8 | 0 of 8, three times |

In the package's model, up to 58 of 60 seeds had a failure, at home or at a peer. None has one now.

**Cost.** A lone client's first resume never waits, since the record then has no name. A later one waits 1 to 2 s if its run is lost just then, and the record was written at most 2 s before its last token.
In the model that added 0.1 to 0.6 s to the mean gap of such resumes. With a frozen peer, 6 of 342 then had no token for over 3 s after they resumed, and none had before.
A first client that waits for over 3 s can become the second, and then gets the rest of the answer when it is whole.

**What is left.** With no `Ebbgate-Waited-Ms`, a client seems to have only just left. So it waits only if the record is under 2 ticks old. With a frozen gate, 3 and 4 of 8 second clients still failed.

**Tried.** 59d8a5b6 has such a client wait whatever the record's age, and then 0 of 8 failed. It was reverted, since it fails `TestALoneClientThatResumesUnderAnotherNameIsNotKeptWaiting`.
A router sees the same request and record in both cases, so it cannot both wait in one and move at once in the other.

**Tests.** `TestAClientThatReturnsAsItsPeerFallsSilentLetsItsSuccessorMoveFirst` and `TestAClientThatReturnsAsItsRunIsLostFailsNoSuccessor` were seen to fail without the fix. `TestALoneClientThatResumesAgainAsItsGateDiesKeepsTheRecoveryGap` bounds its cost.
`TestAClientThatDoesNotSayWhenItLeftLetsItsSuccessorMoveFirst` is expected to fail.
