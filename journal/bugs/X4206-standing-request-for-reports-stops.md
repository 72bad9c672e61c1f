# X4206: a standing request for reports that was ever edited stopped for good

- **Found by:** the check of the fixes to the ledger. The fix to [X3703](X3703-cancelled-standing-event-reports.md) caused it.
- **How it showed:** An event with a start of `0001-01-01`, `PT0S` and no intervals was served by 0.4.0, and had been renamed once. After the upgrade no report came, and no warning. The same happened if it was addressed elsewhere for 4 s.
- **Cause:** Such an event looks like a cancellation. With no kept layout, any edit was taken for proof that it was one. Earlier releases kept no layout for it, and an unlisted event loses its layout.
- **Fix:** It is a cancellation only if the event is known to have had other times: from a memo of its own kind, its layout or its commands. The memo holds the creation stamp, so a new event with the same id starts afresh. In doubt, reports are sent.
- **Not chosen:** The layout alone as proof. It is kept only from 15 minutes before the start until the last report, so a cancelled event would then become a request.
- **Also:** Any refusal of the question by id was taken for a deletion, so a passing 403 lost an event's last report. Now only 404 is, or a refusal over 25 hours from the event's end.
- **Test:** `TestAStandingRequestForReportsIsServedWhateverItsPast`, `TestACancellationWithNoIntervalsNeverBecomesARequestForReports`, `TestAPassingRefusalDoesNotLoseTheLastReport`.
- **Cost:** One short memo for each event that asks for reports, up to 2,000. A cancellation that drops the intervals and keeps the descriptors gets reports, as in 0.4.0, if the site never saw the event's other times. Nothing tells it from an edited request.
