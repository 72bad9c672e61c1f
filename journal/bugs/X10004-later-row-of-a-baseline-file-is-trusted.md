# X10004: a report trusted every row of a baseline file but the first (fixed)

- **Found by:** a check of the operator's tools.
- **How it showed:** An idle simulated site of 8.1 kW cut nothing. With 81.3 kW in its baseline file's third row, that interval was `met`, and the mean cut was 18.3 kW, with no caution. 0.6.0 does the same.
  An interval with no row also added nothing to `asked_kwh`, so a cut seemed to have delivered more of what was asked.
- **Cause:** Only the file's first row was compared with the site's own baseline. An interval returned before it had a target, if it had no baseline.
- **Fix:** An interval is `disputed` if any row in it is over twice or under half the site's own, and a caution counts those. Rows are judged singly, since a long interval's mean would hide one. Such a report gives no time to 90%.
  A cut's target no longer needs a baseline. A ceiling's still does.
- **Test:** `TestEachRowOfABaselineFileIsComparedWithTheSite` and `TestACutIsAskedInAnIntervalWithNoBaseline`, both seen to fail without the fix.
- **Cost:** A true baseline that doubles or halves in a long hold is disputed for that time. The report's `baseline_kw` is still the mean of all rows.
