# X2306: with every controller's storage hung, nobody stood in

**Found by** the check of the core under faults.

**How it showed.** The followers' disks hung, and the leader's 2 s later. From about 10 s on there was no plan and no status until the disks returned.

**Cause.** The leader lost its quorum, but each member's Raft was blocked in a write, and so went on naming it. A controller stands in only if it knows of no leader.

**Fix.** A member with a slow disk does not believe Raft about a leader that has lost its quorum or fallen silent. One whose disk has hung takes no heartbeats, and goes by what the others say of themselves.
Once the disks returned, the election took 30 to 56 s in up to 8 runs of 100, since a candidate had drawn its timeout for the hung write. It now draws again when writes turn quick.

**Test.** ledger `TestNobodyIsTakenToLeadOnceEveryDiskHangs`.

**Cost.** None.
