# A running grid event that was cancelled got no report

- **Found by:** the check of clients and connectors.
- **How it showed:** An event that asked for a report at its end, and was cancelled in its second interval, got none.
- **Cause:** A cancellation takes away the times that reports are laid out by.
- **Fix:** The leader that sees it reports on the version before, up to that moment.
- **Test:** `TestACancelledEventIsReportedForTheTimeThatItRan`.
- **Cost:** None. The ledger does not keep that version, so the report is [lost](X2603-cancelled-as-the-leader-changes.md) if the leader changes before it is sent. A deleted event can take no report.
