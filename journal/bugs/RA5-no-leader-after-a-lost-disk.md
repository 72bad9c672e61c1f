# After one disk was lost, nobody ever led again

**Found by** the check of 0.6.0's disks.

**How it showed.** All stopped while the leader had an entry of its own. The others heard its position, and it then lost its disk.

**Cause.** Every floor named that entry, and each member passed its floor on as its position.

**Fix.** A position also gives what the disk holds. When all answer and none holds the floor's entry, the floor falls to the best disk. It does not if a quorum is blank or still copying, or if any member is known to have applied a missing entry. `/readyz` then asks for a recovery.
If only members that cannot write have the longest log, the others copy its last entries before they join. They may not drop those, since a restored disk may have lost them. `TestNobodyWaitsForAnUncommittedEntryOnAFullDisk` was seen to fail without that. A disk that fills between that check and the election still holds them up, until one of them restarts.

**Test.** Those in `floor_test.go`.

**Cost.** None within the promise. If one disk is restored and a second is wiped before the first has caught up, and no member has told of applying the entry, the site now goes on without it.
