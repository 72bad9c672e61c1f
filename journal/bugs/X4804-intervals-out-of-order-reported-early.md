# X4804: intervals that were listed out of order were reported before they had run

- **Found by:** the last check of the grid.
- **How it showed:** Three intervals were listed as 1, 2, 0. The one report went as interval 0 ended, with wrong values for the others. Periodic reports left out interval 0.
- **Cause:** Reports took the list's order for the order of time.
- **Fix:** A layout sorts the intervals by their starts, so a descriptor's numbers count them in that order.
- **Test:** `TestIntervalsThatAreListedOutOfOrderAreReportedOnceTheyHaveRun`.
- **Cost:** None. A report on intervals that lie inside one another still goes at the end of the one that starts last.
