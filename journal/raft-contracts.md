# Where hashicorp/raft needs help

## The problem

0.6.0 could [elect two leaders](bugs/RA1-two-leaders-in-one-term.md) and [strand a follower](bugs/RA4-follower-never-catches-up.md). I read v1.7.2's `raft.go`, `replication.go` and `snapshot.go` beside the guard and the store. v1.8.0 changes none of the lines that matter.

## Heartbeats

| Option | Why not, or why |
|---|---|
| All on the main goroutine | A follower with a slow write would answer none, and the leader would lose its lease |
| The library's fast path, only for a follower in the same term | It passed 20 rounds of the trigger. But the state can change between that test and the handler, which may then lower the term |
| **The guard answers, and Raft reads the latest when it is free** | Chosen. One goroutine changes the state, and there is no case to tell apart |

## Catching up

| What the library does | What was done | What was not |
|---|---|---|
| Refuses an append whose previous entry is only in its snapshot | The guard cuts the settled part off | A made-up entry at the snapshot's index. It covers one index only, and could be sent on |
| Gives a snapshot 2 s for each 256 KB, whatever the disk | A limit on each wait, and a repeat is acknowledged | A longer fixed limit, which some disk would exceed |
| Deletes a tail, fails to append, and remembers the old end | Deletion and append are one write | Retrying until it succeeds, during which the member could not vote |
| Keeps a stale log under an installed snapshot | The store drops it, and shows Raft a conflict where it expects its old entries | `IsMonotonic`, which empties the log and leaves Raft remembering its end |
| Commits up to its own last entry | The guard caps the commit index at the append's | |

The library's store of snapshots writes as it opens, so it is [used only to write](bugs/X8301-a-disk-that-takes-no-file-cannot-be-opened.md).

The stale log is dropped after the machine has been restored, and not with the write that names the snapshot. A restore can fail on a full disk. Raft then goes on from its log, and would panic at the gap.

Not saving a term that is already saved looked free. It failed a test: that write is how a member that starts finds its disk full.

## The seeded test

`TestFaultsInSingleMessagesAndWrites` runs the real guard and store. Its first version drew odds for each kind of message, raged for 20 s and checked once. With fixes taken out, its 24 seeds found almost nothing.
Few elections were contested, and the next election or snapshot freed a stuck follower. It now has short storms with a check after each, and four weathers of four seeds.

| Fix taken out | First version, of 24 | Now, of 16 |
|---|---|---|
| Heartbeats | 0 | 4: all of "elections" |
| Cutting the settled part off | 1 | 5: all of "copies", and one of "bad disks" |
| One write for a tail, and the shown conflict | 0 | 2 of "bad disks" |

Each figure is from one run. A second, after the later fixes, gave 4, 2 and 3. With the library's heartbeats back, both of RA1's scripts on real processes still lost a command or gave a second answer. Raft's timers are not seeded. `-schedules` sets the number of seeds.
