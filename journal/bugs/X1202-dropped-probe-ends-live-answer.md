# `resume` threw away a live answer when new connections were dropped

- **Found by:** reading, as a lead from [the fix for refused ones](X1202-refused-probe-ends-live-answer.md).
- **How it showed:** In a test whose dials hang, as at a firewall with a full table, an unstreamed answer failed while its router still worked on it.
- **Cause:** A probe that timed out in its dial counted as a hung router, whose host would have taken the connection.
- **Fix:** It counts as a refused one: it ends a try only if another router answers, or the try's own connection is lost.
- **Test:** `TestAQuietAnswerIsKeptWhileNewConnectionsAreDropped`.
- **Cost:** If the only router hangs with its queue of connections already full, an unstreamed request waits for its caller's timeout.
