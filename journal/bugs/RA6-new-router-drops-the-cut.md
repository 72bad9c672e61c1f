# After a restore, a new router dropped the cut

**Found by** the check of 0.6.0's deployment.

**How it showed.** Under `needs_recovery`, nodes held 3.6 kW. With a new router, that fell to 0.1.

**Cause.** The restored leader planned until it heard a node. Hubs then went on giving that last plan to any node that connected.

**Fix.** A controller whose ledger is marked as restored serves no plan. It gives a router the roster alone, so that the router can ask gates for theirs. With no roster, the first try left the new router unready.

**Test.** `TestARestoredControllerGivesANewRouterNoPlan`.

**Cost.** One new kind of frame, which earlier releases skip.

**A router that connects earlier** took the restored plan, whose term outranked the gates'. Dropping it would not bring the cut back. So neighbours now tell each other how many changes their plans have, and one with more replaces one with fewer. That adds a small frame to each ask and answer. `TestARouterThatConnectsBeforeARestoreIsNoticedGivesUpItsPlan` was seen to fail without it.

**Still open.** If every node has restarted and routers have no disk, nothing shows a restore. Gates could save their last plan's epoch, digest and marks, but the chart gives them no lasting disk either. That is not built. `TestARestoreIsNoticedAfterEveryNodeHasRestarted` shows it.
