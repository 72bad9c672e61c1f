# X4005: `resume` tried for ever if its caller's base transport resent a request

- **Found by:** the check of the fixes to engines, by reading.
- **How it showed:** With a base transport that calls `GetBody` after writing, a call went on with no pause until its context ended.
- **Cause:** Each such call was taken for one broken idle connection, of which there are only so many.
- **Fix:** After eight in a row the router counts as failed, and the usual pauses and patience apply.
- **Test:** `TestABaseTransportThatResendsDoesNotKeepACallGoingForEver`.
- **Cost:** More than eight dead idle connections make a call try another router, or pause.
