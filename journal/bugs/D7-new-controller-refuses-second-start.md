# A controller that was killed while it caught up never started again

**Found by** the operator's check.

**How it showed.** After a change in the number of controllers, one was killed just after it got the leader's snapshot. Every later start said that its data belonged to other controllers.

**Cause.** The snapshot was older than the change, and the check at a start read the members from the snapshot and the log.

**Fix.** A member stores the list with which it joined or was recovered, and the check reads that.

**Test.** `TestAMemberThatHasOnlyASnapshotWithTheFormerMembersStartsAgain` in `control/ledger`.

**Cost.** None.
