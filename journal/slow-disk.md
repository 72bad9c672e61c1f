# A leader with a slow disk

## The problem

On real machines, with the leader's disk held to 20 operations a second, a command was acknowledged after 10.5 s and status was silent for 11 s.
The leader kept its place and never warned. Reading showed three causes:

- Raft writes an entry to the leader's disk before it sends it, but sends heartbeats from other goroutines. So followers see nothing wrong, even if the disk hangs for good.
- Status asked Raft to verify the leader, and that request queues behind every write. It also recorded due starts and ends first, which is a write.
- During a command the leader stores meter samples each second, and one write is two syncs of about 0.45 s. The disk was never idle.

## The choice

Each member times its writes, and writes to a nameless file when it has been idle for 4 s. A write is slow from 0.4 s, while it is still in progress.
The leader then tells a follower to campaign. Raft's own transfer was no use, since it too waits for the write. So the message goes straight to the transport; an election is safe at any time.

It hands over at once only if the followers with quick disks make a quorum. Otherwise every command would still wait for a slow disk, so it stays until [a write of its own has lasted four of theirs](bugs/X3006-hung-leader-never-yields.md).
While it stays it stores samples every 15 s, to leave the disk free.

Status now waits only for heartbeats that were sent after it was asked, which touch no disk at either end.

We did not try a single sync for each write. It would halve the wait, but the second sync is how a [cut-off file](checksums.md) is told from a short one, and a hung disk would still hold the site.

## What went wrong

- **The old leader did not know the new one.** Raft names a leader only once its term is on the disk, so requests sent to the slow controller found nobody. The transport now names the sender of a heartbeat that Raft is still handling.
- **A request that reached the old leader just before the handover waited 2 s.** We took `Apply` to return a future at once. It blocks until Raft takes the entry, and ignores the caller's context.

## Results

| Test | Commands | Slowest acknowledgement | Slowest status |
|---|---|---|---|
| 0.3.0, on separate machines | 1 | 10.5 s | 11 s |
| Four one-core virtual machines; the leader's disk drops to 20 operations a second while commands are sent to it | 140 | 0.48 s | 0.11 s |
| One busy host; each sync of the leader is delayed by 0.45 s, eight times over | 8 | 0.54 s | 0.14 s |

We suspected that writes of over 2.5 s on every disk leave no command acknowledged, since two of them outlast a controller's wait of 5 s for the leader. They do not: the client's repeat finds it recorded.
On fake time that took 8.7 s with writes of 2.6 s, and 10 to 24 s with writes of 4 s. A client that gives up after its usual 10 s says that the outcome is unknown, which is true.

The tests in `internal/control/api/slowdisk_test.go` do the same on fake time, with hung disks too.
