# After a restore, a new router dropped the cut

**Found by** the check of 0.6.0's deployment.

**How it showed.** Under `needs_recovery`, nodes held 3.6 kW. With a new router, that fell to 0.1.

**Cause.** The restored leader planned until it heard a node. Hubs then went on giving that last plan to any node that connected.

**Fix.** A controller whose ledger is marked as restored serves no plan. It gives a router the roster alone, so that the router can ask gates for theirs. With no roster, the first try left the new router unready.

**Test.** `TestARestoredControllerGivesANewRouterNoPlan`.

**Cost.** One new kind of frame, which earlier releases skip. A router that connects before the controllers have heard any older node still takes their plan. If every node has restarted and routers have no disk, nothing is left that could show a restore.
