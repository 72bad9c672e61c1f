# X10010: `connect` gives up on a live answer that is not streamed (open)

- **Found by:** the check of [X10005](X10005-connect-gave-up-on-a-live-run.md)'s fix.
- **How it shows:** Behind a proxy that ends each connection after 4 s, one healthy run of 75 s with a caller's key gets `answer_failed` at 66 s. 0.6.0 delivers it.
- **Cause:** Such a try has no response before it breaks, so its client cannot hear that it has joined a run. By reading, a stream does not hear it from a router of 0.6.0, or for a run at a peer.
- **What was tried:** X10005's first fix, for streams, trusted repeats to join. That retried without end, as 0.6.0 does, so it was not extended. A 1xx response could carry the word, but was not built.
- **Test:** `TestAnUnstreamedAnswerOutlastsBrokenConnections`, expected to fail.
