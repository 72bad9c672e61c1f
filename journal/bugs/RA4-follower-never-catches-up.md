# A follower never caught up, and counted as a spare

**Found by** the check of 0.6.0's disks, and that of other projects' public bugs.

**How it showed.** With the other follower stopped, every command got a 503, though status had given one spare. The triggers were a lost reply just after a snapshot, a slow disk, an append that failed over a stale entry, and a former leader's long tail.

**Cause.** There was one for each, in the library's use of the store and the transport: see [raft-contracts](../raft-contracts.md). Spares were counted by heartbeats.

**Fix.** An append loses the part that the follower's snapshot covers. A snapshot is sent for as long as it makes progress, and a repeat is acknowledged at once. A conflicting tail is replaced in one write. An installed snapshot drops the entries that it does not vouch for, which a former leader could otherwise have passed on as committed. A sender that falls silent in a snapshot holds its receiver for 4 s at most.
A spare must have held all that was committed within the last 5 s, and refused nothing since. Status names a follower that has not, and its `/readyz` fails.

**Test.** Those in `catchup_test.go`, and `TestFaultsInSingleMessagesAndWrites`.

**Cost.** Status can give one spare too few for a moment after an election or a restart.
