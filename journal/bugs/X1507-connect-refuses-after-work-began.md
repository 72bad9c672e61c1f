# `connect` gave a half-closed client a refusal after work began, and missed one that left

- **Found by:** the check of the fixes to answers.
- **How it showed:** A client that shut its sending side got 503 with `X-Should-Retry: true`. One that left behind a stray line break had its answer run to the end.
- **Cause:** The proxy made every error a refusal, also a cancelled request's. And net/http stops watching a connection at any byte past the request.
- **Fix:** A cancelled request gets `answer_interrupted`, as from a router. `connect` looks at each open request's socket twice a second.
- **Test:** `TestTheProxyGivesNoRefusalOnceWorkMayHaveBegun` and `TestConnectNoticesAClientThatLeavesAfterAStrayLineBreak`.
- **Cost:** A goroutine for each request in `connect`. Only Linux tells that such a client has left.
