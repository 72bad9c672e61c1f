# X2507: a gate that controllers turned away was ready by way of a detour

**Found by** the check of the operator's tools.

**How it showed.** A new authority had reached the routers, but not the controllers. Each restarted gate was ready, and the rollout ended with no gate reporting.

**Cause.** [X1805's fix](X1805-refused-gate-is-ready.md) heeded a refusal only at a gate with no seat. This one got plans from a router, and found the seat of its last run in them.

**Fix.** A refusal also counts while no controller has accepted this process. A running gate that later meets one bad controller stays ready.
The same check found that the runbook never moved the new `ca.key` into the site's directory, so that `ebbgate certs` failed afterwards. It now does.

**Test.** feed `TestAGateThatControllersTurnAwayIsNotListed`.

**Cost.** X1805's, now also for a gate on a detour.
