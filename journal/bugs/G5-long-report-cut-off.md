# Intervals past the thousandth were never reported

- **Found by:** the grid check.
- **How it showed:** A lead from reading the code. One report on 1,200 intervals gave 1,000.
- **Cause:** The bound on one report cut the range that was asked for.
- **Fix:** It goes in parts.
- **Test:** `TestAReportOfVeryManyIntervalsGoesInParts`.
- **Cost:** None.
