# After one disk was lost, nobody ever led again

**Found by** the check of 0.6.0's disks.

**How it showed.** All stopped while the leader had an entry of its own. The others heard its position, and it then lost its disk.

**Cause.** Every floor named that entry, and each member passed its floor on as its position.

**Fix.** A position also gives what the disk holds. When all answer and none holds the floor's entry, the floor falls to the best disk. It does not if a quorum is blank or still copying, or if any member is known to have applied a missing entry. `/readyz` then asks for a recovery.
If only members that cannot write have the longest log, the others may not drop its last entries, since a restored disk may have lost them. So a member that is behind its floor, and finds no leader, copies them. It gives them to its own Raft as an append that names no leader, and only while its log is still the less complete.
They were first copied before a member joined, after a test of the holder's disk. That missed a disk that filled between the test and the election. `TestNobodyWaitsForAnUncommittedEntryOnAFullDisk` has both cases, and both were seen to fail without the copy. The copy now comes a second after the start.

**Test.** Those in `floor_test.go`.

**Cost.** None within the promise. If one disk is restored and a second is wiped before the first has caught up, and no member has told of applying the entry, the site now goes on without it.
