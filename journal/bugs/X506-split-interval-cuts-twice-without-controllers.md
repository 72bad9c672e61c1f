# With no controller up, the later piece of a split interval cut twice

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** It allowed 38.1 kW, and the site drew 30.5.
- **Cause:** The schedule that nodes follow was played out without the ended command whose baseline the piece takes.
- **Fix:** Those commands are copied too, and are left out of the schedule's starts.
- **Test:** `TestAContinuedCommandKeepsItsBaselineAcrossAGap`.
- **Cost:** None.
