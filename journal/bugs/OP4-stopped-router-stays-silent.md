# OP4: a router that stopped during an election stayed `silent`

**Found by** the check of 0.6.0's commands.

**How it showed.** Status still named it 110 s later, in 2 of 8 runs.

**Cause.** The planner was told of a leaving only by the leader that saw it recorded. The next leader's planner took the router over from the last.

**Fix.** With each plan, the leader compares the planner's dead routers with the record, and drops those that it lacks.

**Tests.** `TestAPlannerIsToldOfARouterThatLeftUnderAnotherLeader` in `control/feed`. The race itself has no test.

**Cost.** A router that dies within half a second of its first report is not listed as dead.
