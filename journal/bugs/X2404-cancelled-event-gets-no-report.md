# A running grid event that was cancelled got no report

- **Found by:** the check of clients and connectors.
- **How it showed:** An event that asked for a report at its end, and was cancelled in its second interval, got none.
- **Cause:** A cancellation takes away the times that reports are laid out by.
- **Fix:** Reports follow the version before, up to that moment, [whoever leads](X2603-cancelled-as-the-leader-changes.md).
- **Test:** `TestACancelledEventIsReportedForTheTimeThatItRan`.
- **Cost:** None. A deleted event can take no report.
