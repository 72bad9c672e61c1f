# LK6: a revoked token's nodes worked for 72 hours, and under a new authority

- **Found by:** the check of 0.6.0's operator's tools.
- **How it showed:** After all of the runbook's steps, gates answered 10 of 10 requests for the router that was to be shut out.
- **Cause:** Revoking a token only stopped renewals. A certificate did not say which token it came from, so no node could refuse it, and controllers certified its key under a new authority too.
- **Fix:** Each certificate names its token, signed plans list the revoked ones, and every node refuses those and closes their links. See [the design](../revoking-a-join-token.md). The script now gets 0 of 10, with the steps in their old order.
- **Test:** `TestANodeIsShutOutSoonAfterItsTokenIsRevoked`, which was expected to fail, and the other tests of its file. `TestAnAnswerLeavesAGateWhoseTokenIsRevoked` uses real nodes, and was seen to fail if routers keep their links.
- **Cost:** A token that is removed by mistake now stops its nodes in seconds. Each revocation costs one more handshake on every link. Each revoked token adds about 35 bytes to plans for six days.
