# A server that lists no reports got some twice, and others never

- **Found by:** the grid check.
- **How it showed:** With `GET /reports` refused, a new leader sent a running event's reports again, and dropped the failed ones of an event that had ended.
- **Cause:** Only the server's list said what an earlier leader had sent.
- **Fix:** The ledger notes each series' last 40 reports once the server has taken them.
- **Test:** `TestAServerThatListsNoReportsGetsEachOnce`.
- **Cost:** One ledger entry, of about 500 bytes a series, for each round in which reports go. A leader that dies between the send and the note still causes a repeat: no client can avoid that without the server's help.
