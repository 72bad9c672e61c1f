# A node that reported late took a restored leader's plan

**Found by** the check of the fixes to the ledger.

**How it showed.** Every controller was restored from a backup while the nodes were out of reach. When the nodes returned they took the leader's plan, and so dropped a later cordon, a moment before status asked for `recover`.

**Cause.** Only the leader compared histories, and its plan reached a node before that node's report reached it.

**Fix.** A node refuses a plan of its own epoch that lacks a change which its held or saved plan had. It then goes on reporting that plan, which shows the restore.
Counts of changes alone were not enough: a restored ledger that takes one new change before the node returns has the same count. So the state keeps a hash of the time of each of its last 256 changes, and a plan carries the last 8.
Putting that hash in the plan's digest was tried and dropped: a plan from a build with no marks would have raised a false alarm.

`recover --yes` is now refused while another controller holds a connection to its Raft port. One that is cut off cannot be seen, and is kept out later by its generation.

**Tests.** `TestARestoredLeaderUndoesNothingAtNodesThatReportLate` and the two after it in `core/loop`, `TestNodesKeepTheirPlanFromALeaderThatLacksAChange` in `control/feed`, and `TestLostQuorum` in `e2e`.

**Cost.** Up to 47 bytes in each plan, and in the report of a node that lacks plans. A node cannot tell once the restored ledger is 8 changes past its own count, nor the leader once it is 256 past.
