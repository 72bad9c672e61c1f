# X4003: on a busy engine, hidden output was cut before the count could show it

- **Found by:** the check of the fixes to engines, on mock engines.
- **How it showed:** Beside 28 or 40 streams, an answer of which the server hid 4 s was cancelled at 2 s and run again.
- **Cause:** The count was allowed three unread tokens a stream, but the run ended after 40 steps whatever the load. It did so too where nothing counts tokens.
- **Fix:** Steps prove a stall only on an engine that counts tokens, and only those up to its last scrape. It takes 40, and twice the allowance. A count that falls behind the streams proves nothing.
- **Test:** `TestHiddenOutputIsNeverCutBeforeItsReview`.
- **Cost:** A stalled stream waits six more steps for each other stream, up to its review at 11 s. Beside others on an engine that counts no tokens it waits those 11 s again. [Both are open](T6-silences-on-an-engine.md).
