# The key table as a Raft group

This is the table itself. What routers do with it is in [keys on a table](keys-on-a-table.md). Figures are from `bench/keytable`, with three controllers and the load on three cores and one disk, of a machine that was busy with other work.

## The rules

`core/keytable` is a pure state machine, and every operation is safe to lose, delay or repeat. So the client needs no request ids or sessions: it sends again whatever has no answer.

**When the two minutes begin.** The promise counts from when a client first gets the end. If only the first `Finish` started them, a reply that was lost for 20 s would cut them short. If every `Finish` did, a client that repeats each minute would hold its key for ever.
So each `Finish` starts them until a `Confirm` says that an end was sent. That is a third operation for each key, but nobody waits for it, and it goes with the next batch.

**Time** is a tick in the log, which the leader proposes a second after the last was applied. It can run slow and never fast, and no wall clock is read. An open table with no records writes nothing.

**Shares.** A fixed share for each tenant would stop a site's one big customer from using the table. A tenant may instead hold eight times the room that is still free, as switches share their buffers. It needs no list of tenants.

**Memory.** 25,000 keys a second is three million records, in the process that takes commands. Rows are 64 bytes with no pointers, so the collector does not scan them. They lie in pages that are copied on write, so a snapshot stalls nothing while it is taken.

## The model

`model_test.go` explores every order of events for one key on the real table, with expiry and with wipes: two clients, two tries each and three runs.
My first version kept the set of messages in flight, and with three runs did not end in 100 s. With two runs it ended, at 467,106 states, but two weakened rules then passed.
A network that may deliver *any* operation from any try that has begun is worse than a real one and has no state. That takes 128,540 states and 2 s. It finds no second answer, and finds one for each of ten weakened rules.

## Sharing the controllers

The ledger's Raft code became `control/raftgroup`, so the table has the same log store, rejoin guard and handover from a slow disk. It reaches its peers through the ledger's port, and routers reach it through the feed's, by ALPN.

**Finding the leader.** Redirects and timeouts would have needed a timeout for a silent leader, which is too long for a quick failover or too short for a slow disk. Each router instead stays connected to every voter, and each voter says when it leads. The latest term wins.
With the leader killed or paused every 10 s at 2,500 keys a second, no operation failed, and the longest took 0.66 and 0.58 s.

**Losses.** The ledger waits for a person when most disks are lost. The table empties itself and stays closed for two minutes. Its directory is named for the ledger's generation, so `recover` needs to know nothing of it.

**A new site** must serve at once, and its disks look like those of a site that has just lost them all. Options:

| Evidence of a new site | Why not, or why |
|---|---|
| A flag or setting | It is still there at the next start, which is the one that matters |
| A mark in the data directory, left by `init` | `init` does not run on the controllers' hosts, and Helm makes empty volumes |
| **A young authority, and no note beside the certificate** | After its first day a site can never pass for new. Before that the note shows it |
| **Routers as witnesses** | Each request carries the last count of finishes that its router saw. A leader with fewer closes. This also catches a restore of every disk, which nothing on those disks can show |

An [independent check](checking-the-keys.md) later closed two gaps: a note that cannot be written now means that the site is not new, and a stamp shows a table that was copied back.

The count is of finishes, and not the log's index: a restored leader adds three entries of its own before it serves, which could hide a small loss.

## Speed

An append and sync takes 0.2 ms here. hashicorp/raft writes at the leader and then at a follower, so the roofline for a claim is two syncs and two round trips: about 0.6 ms. Raft's commit timer only delays followers' copies, which nothing reads.
The medians and p99s below are of a claim at 2,500 keys a second, in ms, from three alternating runs of 4 s. Each row differs from the one that it names in one thing.

| Change | Median | p99 | Leader's cores | Kept |
|---|---|---|---|---|
| The ledger's log, which syncs a change and then its header | 3.2, 5.9, 6.0 | 8, 16, 20 | 0.8 to 1.0 | |
| One sync, with a checksum after each change | 2.0, 2.4, 3.2 | 6, 8, 13 | 0.9 to 1.0 | Yes |
| That, with a file filled ahead and `fdatasync` | 1.8, 2.1, 2.7 | 6, 6, 10 | 0.9 to 1.0 | No: 0.3 ms, for writing every byte twice |
| One sync, and one entry in flight in place of two (two runs) | 4.0, 4.1 against 3.1, 3.2 | 14 against 13 | 0.7 | No |
| One sync, and at most 1,000 entries a second | 3.6, 3.6, 3.9 against 2.3, 2.4, 2.6 | 11 against 7 | 0.8 against 1.0 | No: 1.3 ms for a fifth of a core |

Cores include the controller's start, which is much of so short a run. The ledger keeps its two syncs, since only they can tell a damaged last write from one that never finished. The three that were not kept were edits of a line or two, and were not committed.
What is left above the roofline is waiting for the entry in front, and waking threads: an entry takes 1.1 to 1.8 ms, and a claim about two of them.

**Snapshots** cost the tail at 25,000 keys a second. In runs of 30 s a claim's p99 was 24 and 31 ms with none, and 71 and 75 with them. Syncing a snapshot after each MB gave 40, and 147 in a run that shared its cores with a build. In runs of 40 s it gave 59 against 71.
I had expected more of it. All three members here write their snapshots at the same moment, to one disk, on the cores that also run the load. It has not been measured on separate hosts.

**Memory** at three million records is 1.7 to 1.9 GB with no limit, because the controller lets garbage grow to three times its live heap. Under a limit of 920 MiB the table stopped at its share of 1.67 million, refused the rest, and peaked at 856 MB.

## Faults

`faults_test.go` runs real ledgers, tables and clients on fake time, and checks the history with porcupine against a separate specification. A copy of an operation that was sent and not answered counts as one that may take effect at any later time.
The faults are cuts, one-way cuts, pauses, crashes, losses of power in mid-write at one member or all, and old or empty disks. A pause there stops a member's network and disk, and not its timers. Real `SIGSTOP` is in the benchmark.

300 schedules, with 535,105 answered operations, were linearizable, and the table never closed without cause. With the rejoin guard off, 14 of 20 failed. With the log's syncs made to do nothing, the check fails too.
My first run without the guard failed every schedule, which proved nothing: with no generation the table never opened.

## Fewer entries

At 275 keys a second nearly every Claim and Finish had an entry of its own. A profile put three fifths of the controller's time in the log's write, and most of that in its sync.
These are from `bench/relay --machines 6 --threads 2 --gate-threads 1 --tokens 200`, on three cores, with one controller: µs of CPU a token, as medians and ranges of three alternating runs. Answers of the usual 500 tokens overloaded those cores.

| | Controller | Router | First token at the median, ms |
|---|---|---|---|
| No key | 0.5 (0.4 to 0.5) | 6.8 (6.3 to 7.7) | 2.1 (1.7 to 2.9) |
| A caller's key, before (two sets of three) | 2.8, 2.9 (2.5 to 3.2) | 8.5, 8.6 (7.8 to 9.5) | 4.6, 4.8 (3.3 to 8.4) |
| A Finish waits up to 10 ms for a Claim | 2.4 (2.4 to 2.6) | 8.0 (8.0 to 8.6) | 4.1 (3.8 to 5.0) |
| That, and a request at most each 4 ms | 1.9 (1.9 to 2.1) | 7.9 (7.9 to 9.0) | 6.9 (6.8 to 8.6) |
| **The first, and a reply flushes nothing** | 2.2 (2.1 to 2.6) | 8.0 (7.7 to 8.9) | 3.4 (2.7 to 5.5) |

I had expected the first change to halve the entries. But every reply flushed whatever was waiting, Confirms included.
Pacing saved most, and spent nearly all of the first token's 5 ms on it. It is the commit "Send the key table a request at most each 4 ms".
With three controllers at 600 keys a second, a key cost them 0.80 ms in all, against 1.14 before. It added 2.7 ms to the first token at the median, and 6.3 at p99.
A router with under about 100 keys a second gains little, since it seldom has a Claim for a Finish to go with.

## On 32 idle cores

`bench/relay --run stream/ebbgate,keyed/ebbgate --rounds 1 --measure 10s`, three times for each build in turn. The last two columns add `--rate 2500 --tokens 20 --controllers 3 --threads 8 --machines 20`. No request failed.

| What a key adds | CPU of router and gates, % | With the controller, % | First token at the median, ms | At p99, ms |
|---|---|---|---|---|
| Before fewer entries (2ae8ea06) | 3, 8, 7 | 12, 18, 16 | 3.5, 3.7, 3.5 | 4.8, 5.1, 5.2 |
| After (268c03ae) | 12, 8, 6 | 18, 14, 12 | 3.8, 3.6, 3.2 | 6.2, 3.6, 4.0 |

The sums differ by less than the noise, and one run of three is over the goal of 15%. The controller's own part is clear: 2.7 to 2.8 µs a token became 1.9 to 2.1, where no key costs 0.7.
At 2,500 keys a second the change gains nothing, since entries were full already. Those answers have only 20 tokens, and a key adds 30 to 40% to their CPU with the controllers.

## The rules in detail, as of 0.6.0

Three controllers and the load shared three cores and one disk, whose sync took 0.2 ms. Times are in ms, for each run.

| Keys a second | A claim's median | Its p99 | A command's longest | Leader's cores |
|---|---|---|---|---|
| 2,500 | 3.1, 3.4, 3.6 | 12, 12, 13 | 22 | 0.6 |
| 25,000, for 170 s | 10, 14 | 113, 209 | 190 | 0.65 |
