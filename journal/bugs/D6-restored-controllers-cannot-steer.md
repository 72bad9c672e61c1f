# Restored controllers acknowledged everything while no node took their plans

**Found by** the operator's check.

**How it showed.** All controllers were restored from backups, with no `recover`. Status said `healthy` with a firm offer. A cordon was acknowledged, and half of the new requests still went to that machine.

**Cause.** They led in a lower term than that of the plan which the nodes held. Nothing compared the nodes' plans with the leader's own.

**Fix.** While any node reports a plan of a later leader, every change is refused with a message that asks for `recover`, and status warns and offers nothing.
To raise the epoch and go on was rejected: the nodes may be holding a cut that the backup lacks, and would then drop it with nobody having decided so.

**Test.** `TestRestoredControllersTakeNoChangeWhoeverLeads` in `control/api`. This fix had two holes: see X602 and X603.

**Cost.** No cut can be called until a person recovers. A restore is not noticed if no leader was elected between the backup and the loss, or if every node has restarted too. The controllers then steer, by the backup's commands.
