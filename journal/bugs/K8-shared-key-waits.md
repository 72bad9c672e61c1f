# K8: clients that shared a key waited 30 s for a frozen reader

**Found by** the project's own check of its promises.

**How it showed.** The answer's gate and one client's router froze. The other client got no token for 30 s.

**Cause.** Waiting was the only guard against a second answer, and a registrar could not tell a dead reader from a quiet one.

**Fix.** The seal is now the guard, so the wait is only a courtesy. Readers speak each second, and one that has not for 1.7 s is passed over. The same case now waits 1.4 s.

**Tests.** `TestAMoveWaitsForEveryOtherLiveReaderAndOnlyBrieflyForADeadOne`.

**Cost.** A frozen reader that wakes with more text than the answer went on from may get `answer_failed`.
