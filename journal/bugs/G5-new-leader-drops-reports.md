# Failed reports were lost at a change of leader

- **Found by:** the grid check.
- **How it showed:** The server gave 503 for 20 s, and the leader stopped meanwhile. The utility got 4 reports of 8.
- **Cause:** A new leader began each series at the latest report due.
- **Fix:** It makes the last 20 that came due since the event was created, strikes those that `GET /reports` lists, and sends the rest.
- **Test:** `TestANewLeaderSendsTheReportsThatFailedAndNoOthers`.
- **Cost:** One listing of reports for each event at a change of leader.
