# K4: a reader that came with `Ebbgate-Repeat` split a shared answer

**Found by** the record of clients.

**How it showed.** Two clients read one answer, and one's link to the gate stalled. Both got 400 tokens and `[DONE]` under one id, with different text from token 100.

**Cause.** Registrars guessed that a repeat's other readers were its own earlier tries.

**Fix.** Every live reader holds a move back, unless `Ebbgate-Try` shows that it is an earlier try of the same call. If a move happens all the same, only one run is sealed.

**Tests.** `TestAMoveWaitsForEveryOtherLiveReaderAndOnlyBrieflyForADeadOne` and `TestAKeyHasOneAnswer`.

**Cost.** Each reader sends three small messages a second.
