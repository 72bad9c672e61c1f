# A later interval that was filled in with another length started late

- **Found by:** the check of the fixes to elections and the grid.
- **How it showed:** The second of two idle intervals of a call of "now" got a cut and a new length 20 s in. It began 20 s late.
- **Cause:** Its own end counted among the times that must stand, so the edit passed for a new call.
- **Fix:** The last interval may get another length if it is one that asks.
- **Test:** `TestALastIntervalThatIsFilledInWithAnotherLengthKeepsItsStart`.
- **Cost:** None.
