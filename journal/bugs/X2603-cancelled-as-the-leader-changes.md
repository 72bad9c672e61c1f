# X2603 (open): an event that is cancelled as the leader changes gets no last report

- **Found by:** the check of the fixes to the grid.
- **How it shows:** The cut ends as it should, but the time since the event's last report is not reported, and nothing warns.
- **Cause:** Reports are laid out by the version before the cancellation, which only the old leader had.
- **Not tried:** The commands lack the intervals' ids and periods, so a report made from them would differ from one that the old leader may have sent. The ledger would have to keep each running event's timetable.
- **Test:** `TestAnEventThatIsCancelledAsTheLeaderChangesIsReported` is expected to fail.
