# A new leader ran an ended "now" event again

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** An event was ended by shortening it, and later renamed. The next leader cut again, counted from the rename.
- **Cause:** It had no earlier version to compare with, and the shortened interval had no command, so it looked new.
- **Fix:** The ledger keeps the last version and its verdict: see [the design](../grid-identity.md).
- **Test:** `TestANewLeaderDoesNotRunAnEndedCallOfNowAgain`.
- **Cost:** One more ledger entry for each edit of such an event, before its commands.
