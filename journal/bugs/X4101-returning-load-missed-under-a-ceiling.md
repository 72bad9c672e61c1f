# X4101: other load that came back under a ceiling was missed for 5 s

- **Found by:** the check of the fixes to status. [The fix for X3807](X3807-ceiling-counts-load-that-went-off.md) caused it.
- **How it showed:** Other load went off under a ceiling of 92.9 kW, and came back. Status said `holding` for 5 s with the simulated meter at 101.
- **Cause:** A rise that undoes an unconfirmed fall was taken to be allowed for already, but a ceiling now counts that fall. Also, a reading at the level from which the command began could pass for a fault of scale, and then counted for nothing.
- **Fix:** A rise is set only against the fall that no command counts, and a rise back to that level is no fault of scale.
- **Test:** `TestOtherLoadThatComesBackCountsAgainstACeilingFromItsFirstReading`.
- **Cost:** A cut beside the ceiling counts such a rise twice, for the 5 s until it is followed.
