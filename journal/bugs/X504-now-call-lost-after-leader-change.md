# A new leader lost the next call of a standing "now" event

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** Level 2, level 0, a quiet quarter of an hour, a new leader, level 2: nothing ran.
- **Cause:** Only the old leader knew of the version that asked nothing.
- **Fix:** The ledger keeps the last version: see [the design](../grid-identity.md).
- **Test:** `TestANewLeaderKnowsThatTheLastVersionAskedNothing`, `TestRandomEditsOfANowEventLeaveTheLedgerAsAModelHasIt`.
- **Cost:** One more ledger entry for each edit of such an event, before its commands.
