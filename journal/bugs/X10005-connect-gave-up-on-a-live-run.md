# X10005: `connect` gives up on a live answer that is held back or not streamed (open)

- **Found by:** a check of clients, with a mock engine and a proxy that ends each connection after 4 s.
- **How it shows:** A tool call of 75 s ends in `answer_failed` at 61 s, though it ran once and is healthy. So does an unstreamed answer with a caller's key, at 66 s. 0.6.0 delivers both.
- **Cause:** [KY10](KY10-connect-reran-refused-and-ended-cleanly.md)'s fix allows six tries between two tokens, so that an answer is not run again without end. It also counts repeats that join the run and waste nothing.
- **Two fixes were built, and both undone.** Each delivered the stream, and each one's tester then made `connect` retry without end behind the same proxy, as 0.6.0 does.

| Commit | Rule | What broke it |
|---|---|---|
| ab528c8f | A stream's broken connection is never counted | After one move, each repeat of a private key starts a new run: 27 in 110 s. With every gate dead, the caller got no error |
| a9f4ef88 | It is not counted if a new header says that the try joined a run | A run that has failed can be joined too, and the try then starts another. One engine error gave over 200 calls in 130 s |

  A clear error after a minute is better than heartbeats and new runs for ever.
- **What a fix needs:** Each heartbeat must name its run, so that a client counts runs and not tries. An unstreamed try hears nothing before it breaks, and would need a 1xx response. Both change the protocol.
- **Test:** `TestAHeldBackStreamOutlastsBrokenConnections` and `TestAnUnstreamedAnswerOutlastsBrokenConnections`, both expected to fail.
