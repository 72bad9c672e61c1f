# X4772: a failed grid report was lost if its event was edited and the leader then changed

- **Found by:** reading, and then a test.
- **How it showed:** Two reports had failed. The utility dropped the event's past intervals, or changed what it asked for. The next leader sent neither, and gave no warning.
- **Cause:** The edit overwrote the layout in the ledger, so the reports were only in the first leader's memory. A layout was set aside only for a new call after the event's end.
- **Fix:** Any edit that does away with a series sets it aside, with the time in the new field `replaced`. What was due by then is owed, and it is dropped once that is sent. That includes an edit that is first seen after the event has left the list.
- **Test:** `TestAFailedReportOutlastsAnEditOfItsEventAndANewLeader`.
- **Cost:** One more memo for each such edit, while any report of its event waits.
