# X10005: `connect` gave up on a live answer that was held back (fixed)

- **Found by:** a check of clients, with a mock engine and a proxy that ends each connection after 4 s.
- **How it showed:** A tool call of 75 s ended in `answer_failed` at 61 s, though it ran once and was healthy. 0.6.0 delivered it.
- **Cause:** [KY10](KY10-connect-reran-refused-and-ended-cleanly.md)'s fix allows six tries between two tokens, so that an answer is not run again without end. It also counted a stream's repeats, which join the run and waste nothing.
- **Fix:** A broken connection of a stream that has begun is not counted. The case now ends whole, with one run. KY10's case still stops.
- **Test:** `TestAHeldBackStreamOutlastsAnyNumberOfBrokenConnections`, seen to fail without the fix.
- **Cost:** A client cannot tell whether its repeat joined a run. So a held-back stream whose run is lost with every connection is tried for as long as its caller waits, as on 0.6.0.
  By reading, an unstreamed answer with a caller's key still stops at a second 504, though its repeats join.
