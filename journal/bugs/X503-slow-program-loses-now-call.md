# One slow read of the program lost a second "now" call

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** With `/programs` taking 0.8 s, or failing once, a second call never ran.
- **Cause:** A version that could not be read was judged to be no new call, and the verdict was kept.
- **Fix:** It is not judged. It stays in doubt, with a warning, for as long as it could be a new call.
- **Test:** `TestASecondCallOfNowWaitsForItsProgram`.
- **Cost:** Such a call starts a poll after its program comes.
