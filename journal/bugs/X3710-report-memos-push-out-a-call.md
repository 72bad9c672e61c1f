# X3710: a repeated call never ran once memos on reports had pushed out its own

- **Found by:** the third check of clients and connectors.
- **How it showed:** After 1,100 other events with one report each, a call of "now" was written again. No command followed, and no warning.
- **Cause:** Versions, pauses, sent reports and layouts shared the ledger's 2,000 memos, and the oldest went first.
- **Fix:** Each kind has 2,000. An entry names the kinds in a new field, so earlier entries replay as they ran.
- **Test:** `TestMemosOnReportsPushOutNoCall`, `TestEachKindOfMemoHasItsOwnRoom`.
- **Cost:** The state may hold four times as many memos. A call is still forgotten after 2,000 later events of "now".
