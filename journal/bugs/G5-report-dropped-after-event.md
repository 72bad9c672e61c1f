# A failed report was dropped 15 minutes after its event

- **Found by:** the grid check.
- **How it showed:** After 16 minutes of 503, the report was never sent and the warning had cleared.
- **Cause:** What was owed was only a cursor into an event, and the event was forgotten.
- **Fix:** A report is made when it is due, and waits in an outbox of its own for 25 hours. A new leader also looks once for events that ended in that time.
- **Test:** `TestAFailedReportOutlivesItsEvent`.
- **Cost:** One more listing of events at a change of leader, beside the polls.
