# A restore went unnoticed if the leader's term had caught up with the nodes'

**Found by** the check of the fixes to the ledger.

**How it showed.** One election came between the backup and the loss. After the restore, status said `healthy`, a cordon was acknowledged, and that machine started 15 of 31 requests.

**Cause.** Only a strictly later term counted as a sign of a restore. The restored leader had the nodes' own term, and counted its plans from 0, so nodes ignored them. With no election between, its term was higher, and its plans undid what the backup lacked.

**Fix.** The loop compares whole versions, and also the count of changes in each node's plan with its record's. Raft gives a leader every committed entry, so a higher count in the same epoch proves a loss, whatever the terms. Routers name their saved plan, so it shows even if every node has restarted.
Hashes are not compared at equal counts: a false alarm would stop the site until a recovery. Plans of 0.4.0 have no count, and are left out.

**Test.** `restored_test.go` in `core/loop`. The earlier test asserted the bug, by asking for no warning at the same term and a higher sequence number. It is replaced.

**Cost.** About 30 bytes in the report of a router that lacks plans. For a node that is heard late, see D6.
