# X10005: `connect` gave up on a live answer that was held back (fixed)

- **Found by:** a check of clients, with a mock engine and a proxy that ends each connection after 4 s.
- **How it showed:** A tool call of 75 s ended in `answer_failed` at 61 s, though it ran once and was healthy. 0.6.0 delivered it.
- **Cause:** [KY10](KY10-connect-reran-refused-and-ended-cleanly.md)'s fix allows six tries between two tokens, so that an answer is not run again without end. It also counted a stream's repeats, which join the run and waste nothing.
- **First fix (ab528c8f):** No broken connection of a stream was counted. Its tester showed that one move then makes each repeat of a private key start a new run: 27 in 110 s, with no end. With every gate dead the caller got no error either. A client cannot guess whether it has joined.
- **Fix:** The router says so, in `Ebbgate-Joined`, and only such a try goes uncounted. The case ends whole with one run, and the tester's two end in an error.
- **Test:** `TestAHeldBackStreamOutlastsBrokenConnectionsOnlyIfItsRepeatsJoinItsRun`, one half of which fails before each fix, and `TestAResponseSaysWhetherItsRequestJoinedARun`.
- **Cost:** One more response header. [X10010](X10010-connect-gives-up-on-an-unstreamed-run.md) is what is left.
