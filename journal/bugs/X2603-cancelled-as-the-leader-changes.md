# X2603: an event that was cancelled as the leader changed got no last report

- **Found by:** the check of the fixes to the grid.
- **How it showed:** The cut ended as it should, but the time since the event's last report was not reported, and nothing warned. One leader alone did the same if the event had said "now" over 15 minutes before.
- **Cause:** Reports are laid out by the version before the cancellation, which only the old leader had. The polls drop a cancelled call of "now" as long over.
- **Fix:** A memo in the ledger keeps the layout of each event that asks for reports, from 15 minutes before it begins. The first leader to see the cancellation adds its time, so that all make the same last report. It asks by id after an event that the polls leave out.
- **Not chosen:** The commands lack the intervals' ids and periods, so a report made from them would differ from one that the old leader may have sent.
- **Test:** `TestAnEventThatIsCancelledAsTheLeaderChangesIsReported`, `TestACancelledEventGetsEachReportOnceWhoeverLeads`.
- **Cost:** A ledger entry for each such event, each edit of its times and its end, and one more call to the server at its end.
