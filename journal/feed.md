# Plans down, reports up

## The problem

A thousand gates and forty routers each need a plan five times a second, and the planner needs all their reports. The cut has 10 s, and a leader that dies
just after acknowledging may cost only 1.5 s of that. The design must also hold at ten times the size. Current figures are in [docs/campus.md](../docs/campus.md#measured);
those here were taken while building, on a shared 32-core machine.

## State, not messages

Nothing in the feed is acknowledged, retried or queued. Each stream's writer sends the difference between what its hub holds and what that peer was given. A gate's
declaration goes up until the roster shows it. A plan names its roster by digest, so the right roster is whichever the newest plan names, and there is no second version
to keep in step. Failover then has no protocol of its own: followers dial the new leader and offer what they hold. On real processes the first plan came 15 to 39 ms after
each of four elections.

## Keeping nodes off the leader

If a third of the fleet streams to the leader, a paused leader takes a third of the reports with it, and its successor must either wait or plan for part of the fleet.
So nodes prefer followers. The other way is one line: remove the `last.Leading` case from `link.standing`. At Larkspur's size:

| Nodes stream to | Leader's streams | Leader's cores | Leader's memory |
|---|---|---|---|
| Followers | 2 | 0.13 to 0.16 | 43 to 46 MB |
| Any controller | 331 to 352 | 0.23 to 0.33 | 66 to 67 MB |

We expected a clear gain in failover time too, and could not show one. With the leader paused, the oldest plan on any gate reached 0.56 to 0.71 s in three runs; the other way it was
0.64 s in the one run that the machine's load left usable. A node gives up on a mute hub in about the time that an election takes. We kept the preference for the leader's cost.
Its price is that one follower carries half of Larkspur, not a third.

## What went wrong

- **Dials piled up.** A node dials a second hub if the first is slow, since a paused one accepts connections and says nothing. With 10,000 gates joining at once, slow handshakes
  made each dial more hubs, until 3,700 gates had used 20,000 descriptors. Each dial under way now puts the next off further, and a node that was itself held up does not blame its hub.
- **Silence was a near thing.** With a follower paused its gates were 0.96 s without a stream, and the planner gives up on a gate after 1 s. That would have closed half the fleet.
  A hub that sends nothing at all is now left after 0.5 s; one that answers but has no plans still gets 0.7 s, which outlasts most elections.
- **One bad figure silenced a gate.** The leader dropped any report with a negative time in it, and a recovered request produced one. It now drops the figure and keeps the report.
- **Memory a second old was too old.** A successor whose memory predated the command overshot a 120 kW cut by 11 to 15 kW. Memory now goes with every plan for a cut's first 15 s.
  And when all controllers came back during a cut, the cold planner woke 27 kW, so memory is also kept on disk. The planner's own start was mended at the same time.

## Encodings

| A report of five instances | Bytes | To decode |
|---|---|---|
| CBOR, fields by name | 656 | 8.7 µs |
| CBOR, fields by number (chosen) | 230 | 6.0 µs |
| CBOR arrays | 210 | 6.8 µs |

Arrays would also have stopped a release from adding a field.

| 50,000 made-up roles, deflated | Bytes | To encode |
|---|---|---|
| Default level | 9,518 | 14.2 ms |
| Fastest level | 12,975 | 0.5 ms |
| Huffman coding only (chosen) | 9,550 | 0.8 ms |

The default level was the first choice, and would have taken over a quarter of the leader's 50 ms. Sending differences [came later](#a-gate-gets-its-own-slots).

## Two changes for ten times Larkspur

- **A relay searches for its nodes.** Once plans were 0.7 s late, ten thousand nodes dialled hubs that had no plans either, just as the new leader needed the processor. A node whose relay
  still reaches a voter now waits 0.5 to 1.1 s more. We did not slow every node's search: a follower that is cut off looks the same from below, and its gates must leave quickly.
  Before, three kills of the leader in four left some gate without a plan for over 2.4 s; after, none in five for over 1.1 s.
- **Reports are taken in every 20 ms**, not all at the start of a plan, and voters collect garbage a third as often (`GOGC=300`, which nearly doubled their memory). A plan's mean fell from
  49 to 53 ms to 33 to 40, but 20 ms of work had only moved. The two were measured together. [planning-at-scale.md](planning-at-scale.md) has what removed the work.

## The storm that fed itself

At ten times Larkspur two runs of nine never finished joining. In others a command took 12.6 s and 27 s to reach the last node, though the leader planned throughout.
Three copies of the fleet on six cores showed it at the first try. Every hub had fresh plans, and yet held only 200 to 400 streams, beside 1,000 to 1,400 connections still in their handshake.
Handshakes were 56% of a follower's processor time. It never recovered.

Any half-second stall made nodes take their hub for dead. Each then dialled up to four times a second, and the handshakes made the next stall. Most of that work was thrown away: a dial was
abandoned after 2 s, and a finished one was dropped if its greeting had waited 0.5 s to be looked at. The benchmark made stalls of its own, too: a thousand gates waited on one lock while a router in their process decoded a roster.
We had suspected rosters, which go out twice a second during a join. They were not among the top costs in any profile.

These are single runs on six cores of a busy machine, with the fleet started all at once. Four copies need about 90% of those cores when all is calm.

| Rules, each row adding to the last | Copies | Joined after | Oldest plan on the copy that was there first |
|---|---|---|---|
| 10 s for a handshake; rest after a slow one; few handshakes computing at once | 3 | 23.6 s, and once not in 24 s | |
| The benchmark's lock split; in place of the rest, patience that grows with late pulses and slow handshakes | 3 | 7.0 s | |
| The same, with a shorter memory of lateness | 4 | 59.5 s | 39 s |
| **A node asks the kernel whether bytes wait unread before it blames its hub** | 4 | 10.7 s, 16.1 s | 1.2 s, 1.8 s |
| The rest again, in place of the growing patience (chosen) | 4 | 13.1 s | 0.7 s |
| That, without the rest | 4 | 16.7 s | 2.7 s |
| That, without asking the kernel | 4 | 13.3 s | 4.4 s |

Asking the kernel replaced a guess from how late the node's own timer was. We dropped the growing patience although it worked: a hub that is always late would teach its nodes never to leave it.

**Limiting handshakes on the hub.** A load process makes hellos no faster than a hub answers them, so it hid a second fault. When 2,000 callers reach each controller at one instant (`--crowd`), Raft's
heartbeats wait behind them and the leader is deposed.

| Hub | Result |
|---|---|
| No limit | Two cores each, quiet machine: an election in three runs of three; plans 1.1 to 1.6 s old |
| A semaphore: half the cores may compute handshakes | One core each: two elections in two crowds, as with no limit. The processor was still never idle. It also sped up no join |
| A rate, applied once the hello has been read | One core: no election in two crowds. Two cores, quiet machine: one in three runs; plans 0.3 to 0.5 s old |
| A rate, applied before `accept` (chosen) | Two cores, quiet machine: no election in three runs; plans 0.3 to 0.4 s old |

For the first three rows the crowd connected beforehand and sent only their hellos at once; the last connects at that instant too, as real nodes do. With three such controllers squeezed onto four busy cores, both rates
gave two elections in eight crowds, and a trace showed goroutines waiting up to 190 ms. We did not lower the rate, because a failed follower's 500 gates have only half a second to move.
At ten times, a mass reconnect took 2.3 to 2.5 s with the earlier rate and 4.1 and 5.0 s with the chosen one, and a third run was stopped at 140 s. The host was short of processors
during those three, and badly so in the last, so we cannot say how much was the change. TLS session resumption is untried.

## A gate gets its own slots

Every gate got the whole plan, so that it could pass it to a router. At ten times Larkspur that was 21 KB a plan in a cut, and each hub sent 80 to 90 MB/s.

The leader now signs an outline, which has the digest of the per-slot lists. A gate gets the outline and its own few roles. Those are not signed: a Merkle path for each gate would grow with the fleet, and a hub could already misstate a gate's seat.
A router that is cut off [goes by way of one gate](detours.md), which asks its hub for whole plans meanwhile. That leaves a router that restarts with every controller down. For it, about 50 gates get each plan whole, in turn, which is a constant share of a gate's bytes.
Sending every gate the whole plan at once when a command came made the command take 0.4 to 0.7 s to arrive, so that is spread over five plans. It now takes 0.34 to 0.37 s on a quiet machine, against 0.12 to 0.34 s in 0.3.0. We did not trace the rest.

Routers and hubs get differences. These are from `go run ./bench/controller --virtual --scale 1`, a mean over the reference run:

| 5,000 slots, bytes a plan | Roles | Loads |
|---|---|---|
| As before | 783 | 5,000 |
| Whole, Huffman | 783 | 1,859 |
| XOR with the last, Huffman | 652 | 1,029 |
| XOR, fastest deflate | 123 | 1,286 |
| **Gaps and differences, each by Huffman** | 78 | 775 |

Huffman coding spends a bit on every unchanged slot, which the gaps avoid. All took about 0.1 ms. Virtual time still gives gates whole plans, and a unit test shows that an excerpt gives the same roles.

A gate is then sent 5.4 KB/s at Larkspur's size and 5.9 to 6.5 at ten times, in a half minute with a command. A router is sent 11 and 38 KB/s, and a hub sends 8 MB/s. A hub's CPU hardly fell, from 0.69 to 0.66 cores: it goes on a write for each stream.

### On separate machines

There were three voters with eight cores, eight relays with four, and ten machines with four that each ran a copy of the fleet. Traffic went through tunnels, and up to 30% of some machines' CPU was taken by their hosts.
With no fault, one machine's plans were at times 1 s old or more, and up to 660 instances were taken for silent for a second or two.

| Fault | Oldest plan on any node | Instances taken for silent, of 50,000 |
|---|---|---|
| A relay paused, three times | 0.77, 0.70 and 1.03 s | 0, 0 and 55 |
| A relay killed, twice | Under 0.7 s | 0 and 40 |
| The leader paused or killed, ten times | 1.07 to 2.11 s; the median is 1.25 | 0 in eight, and 5 in two |

These are two runs of three. In the other, one copy of the fleet [ran out of memory](detours.md#the-first-version-fed-an-overload); plans were up to 5 s old at a change of leader, and planning took over 100 ms at p99.
None had the last of that entry's changes. The 1.03 s, the 55 and the 40 came while one machine of the ten was stalling by itself; on the other nine no plan passed 0.64 s in those faults.

**The goal of 1 s was missed for the leader**, until [the election and the gathering were mended](changing-leader-at-scale.md). Its last plan is up to 0.25 s old when it dies. The election took 0.32 to 0.89 s, hearing the fleet and starting a planner 0.22 to 0.57 s, and the first plan and its delivery about 0.2 s.

- Decoding a batch of reports on several cores, and giving the planner its roster while it waits, took the middle step's median from 0.37 to 0.30 s, which is within the noise. The first stays, since a leader's two streams were each a third busy with decoding. The second went.
- A new leader could sign the old plan again at once. That would meet the figure and tell nodes nothing, so it was not built.
- A follower that ran a planner on all the reports would save the middle step, for twice the leader's work. The election alone would still sometimes pass 1 s.

Nodes change nothing until a plan is 2 s old, unless a scheduled command is due.

### The rebuilt planner

Choosing a lane's instances scanned every instance for each one chosen, and single plans took 325 to 640 ms. Sorting once gave the same plans, by a checksum over 602 of them, with none over 91 ms on the same busy machine.
What is left is spread out. Of a plan's CPU time, ranking takes 22%, mostly in waiting for each instance's answers to come from memory; laying out 26%; the drain's forecast 20%; and adding up power 15%.

## The rules in detail, as of 0.6.0

| Node | Is sent |
|---|---|
| Gate | The plan's outline, which does not grow with the fleet, and the roles of its own instances |
| Router, follower, relay | The outline, and the roles and loads that have changed |

Each plan also goes whole to about 50 gates, in turn, and every gate has a whole plan within a second of a new command. So a router that restarts while every controller is down can learn of a cut from any gate.

Reports and plans go through a follower where they can. A slow node skips to the newest plan and delays nobody. Followers get a copy of what the planner has learned, so a new leader starts with it.
