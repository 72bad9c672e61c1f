# X3702: a failed report was lost if its event was called again and the leader then changed

- **Found by:** reading the fix to X3702.
- **How it showed:** The server took no reports while one event was called three times. After a change of leader, the reports on the first two calls never came.
- **Cause:** The ledger had one layout for each event. The new call's replaced the old, whose reports then lived only in the leader's memory.
- **Fix:** The old layout is set aside under an id of its own, until the event's reports are sent or 25 hours have passed.
- **Test:** `TestAFailedReportOutlastsANewCallOfItsEventAndANewLeader`.
- **Cost:** One memo for each such call, while its reports wait.
