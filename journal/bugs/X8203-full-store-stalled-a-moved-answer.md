# A gateway's kept answers stalled another key's moved answer

**Found by** the check of clients and connectors. The fix for X7605 made it.

**How it showed.** 900 tenants each got a keyed answer of 500 KB, and a gate was killed. Another key's stream waited 138 s beside an idle engine.

**Cause.** A full gate refuses the tenant with the most overflow, and then all once the others have a quarter of the limit. Many small tenants used that quarter up, and the rule also held for moves.

**Fix.** All of a gateway's tenants have one account for overflow, so other keys keep their quarter. A move may also take the overflow to half over its limit, unless its own tenant keeps a quarter of it.

**Test.** `TestAGatewaysTenantsShutOutNoOtherKeyAndNoAnswerThatMoves` failed before the fix. `TestProposalsOfAGatewaysTenantsNameOneGateway` was seen to fail if a router does not name the gateway.

**Cost.** With made-up moves, overflow can reach 1.75 times its limit, where it was 1.25 times beyond the largest tenant's.
