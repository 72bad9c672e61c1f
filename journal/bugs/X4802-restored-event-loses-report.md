# X4802: an event that was cancelled and restored while reports failed never got its report

- **Found by:** the last check of the grid. 0.4.0 did not have it.
- **How it showed:** With one leader, and 503s on `/reports` for 12 s, the utility got only the report on the first 5 s.
- **Cause:** The report that the cancellation cut short was counted as made. That count was forgotten only once the event had nothing left to send.
- **Fix:** A cancelled or replaced layout has a count of its own. A restored series begins as for a new leader.
- **Test:** `TestAnEventThatIsCancelledAndRestoredWhileReportsFailGetsItsWholeReport`.
- **Cost:** None.
