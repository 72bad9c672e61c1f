# C8: settlement counted 0 late where 20 of 20 answers had stalled

**Found by** the second check of a record.

**How it showed.** All gates froze for 6 s in a cut, under 20 streams. The report said that none was late.

**Cause.** A failover breaks the usual targets by design, so a router stopped judging an answer after one. It should have gone on judging by the 3 s that are promised then.

**Fix.** After a failover or a resume, a gap over 3 s counts as late. Output that is held back has no deadline then, as before.

**Test.** `TestAMovedAnswerIsLateIfItsGapPassesTheRecoveryGap` (`core/attempt`).

**Cost.** None.

**Still missing from the count.** A router cannot see a wait that ends before the request reaches it, and nothing is counted while there is no leader.
