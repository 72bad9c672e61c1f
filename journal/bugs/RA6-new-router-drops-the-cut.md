# After a restore, a new router dropped the cut

**Found by** the check of 0.6.0's deployment.

**How it showed.** Under `needs_recovery`, nodes held 3.6 kW. With a new router, that fell to 0.1.

**Cause.** The restored leader planned until it heard a node. Hubs then went on giving that last plan to any node that connected.

**Fix.** A controller whose ledger is marked as restored serves no plan. It gives a router the roster alone, so that the router can ask gates for theirs. With no roster, the first try left the new router unready.

**Test.** `TestARestoredControllerGivesANewRouterNoPlan`.

**Cost.** One new kind of frame, which earlier releases skip.

**A router that connects earlier** took the restored plan, whose term outranked the gates'. Dropping it would not bring the cut back. So neighbours now tell each other how many changes their plans have, and one with more replaces one with fewer. That adds a small frame to each ask and answer. `TestARouterThatConnectsBeforeARestoreIsNoticedGivesUpItsPlan` was seen to fail without it.

**With every node restarted and no router's disk,** nothing showed a restore. A gate now saves its plan's epoch, digest and marks whenever an operator's change alters them. After a start it refuses a plan that lacks one of those changes, and tells the leader, as a router does.
It ignores a saved epoch that is ahead of its own clock, since no recovery could outrank that, and every gate's file would have to be removed.
`TestARestoreIsNoticedAfterEveryNodeHasRestarted` was seen to fail when the gate did not read its file. It costs each gate one small synced write for each change. The cut itself is not brought back, since the gate keeps no schedule. A router that took the restored leader's first plan is ready after 12 s, not 4.
A new router of 0.6.0 can take a roster only with a plan, so it serves nothing until `recover`. Nor does any router with no disk, under restored controllers of 0.6.0. Both need gates that were upgraded out of order, and a plan for them would be this bug again.

**What no design can notice.** If every node has also lost its directory, or had it restored, then every byte at the site is as it was when the backup was taken. A restore and a long stop are then the same input. In the chart that takes the loss of every gate's pod, whose directory is in memory, unless `router.statefulReplicas` is set. A directory on the host would break Pod Security's `restricted`. `TestARestoreIsNoticedThoughNoNodeHasKeptAnything` shows it.
