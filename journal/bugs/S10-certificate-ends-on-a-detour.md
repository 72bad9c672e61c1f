# An enrolled gate's certificate runs out on a detour (open)

**Found by.** The reading of the journal.

**How it shows.** A gate that reaches no voting controller for 72 hours finishes its answers and exits, though it was serving by way of a router. Status warns from its first failed renewal, within about an hour. No answer is lost.

**Cause.** Renewal is a TLS exchange with a controller. A detour carries signed reports toward the leader and plans back, and no reply to one node.

**Not fixed.** No fix was built. A longer lifetime would only keep a revoked token's gates longer. The token cannot go in a report, since every carrier could read it. A fix needs a byte stream through a router to a controller's feed port, for the same TLS exchange.

**Tests.** enrol `TestAGateOnADetourKeepsItsCertificate` is expected to fail. It models only the lost path, and a fix must add the neighbours to it.
