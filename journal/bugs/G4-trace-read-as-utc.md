# Local dates in a trace were read as UTC

- **Found by:** the grid check.
- **How it showed:** Traffic of 17:00 with `--zone America/Chicago` was bid for 11:00. Serial dates from a spreadsheet were read as seconds.
- **Cause:** `offer` had a reader of times of its own, which knew no zone.
- **Fix:** `report` and `offer` share `base/timetext`. Dates are read in the zone of the hours, and the start is printed. Serial dates are refused.
- **Test:** `TestATracesDatesAreReadInTheZoneThatIsGiven`.
- **Cost:** A trace in UTC with no zone on its dates needs `--zone UTC`, or a `Z` on them.
