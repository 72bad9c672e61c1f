# Plans down, reports up

## The problem

A thousand gates and forty routers each need a plan five times a second, and the planner needs all their reports. The cut has 10 s, and a leader that dies
just after acknowledging may cost only 1.5 s of that. The design must also hold at ten times the size. Current figures are in [docs/scaling.md](../docs/scaling.md);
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

The default level was the first choice, and would have taken over a quarter of the leader's 50 ms. We did not try sending differences between plans: a plan must be whole for a
router to take it from any gate.

## Ten times Larkspur: a miss

With 10,000 gates in one load process, four runs of four never finished joining. With one process for each thousand, two runs of three did. They held the cut, but planned in
45 to 48 ms on average and over 75 ms at p99, against a goal of 50, and a killed leader left some gates without a plan for 2.4 and 2.5 s. We then changed three things:

- **Reports are taken in every 20 ms**, not all at the start of a plan. They still wait while a gate is joining, or the planner would drop its first report.
- **Voters collect garbage a third as often** (`GOGC=300`). That nearly doubled their memory.
- **A relay searches for its nodes.** Once plans were 0.7 s late, ten thousand nodes dialled hubs that had no plans either, just as the new leader needed the processor. A node whose relay
  still reaches a voter now waits 0.5 to 1.1 s more. We did not slow every node's search: a follower that is cut off looks the same from below, and its gates must leave quickly.

Commits e7fc8f5 and fc44d18 ran in turn, three times each, on an otherwise idle 32-core machine; the last column is three more runs a little later.

| | Before | After | After, again |
|---|---|---|---|
| Runs that never joined | 1 | 0 | 1 |
| Planning, mean (ms) | 48.8, 52.8 | 40.1, 33.3, 36.5 | 40.2, 38.8 |
| Planning, p99 bucket (ms) | 100 to 200 in both | 60 to 75 in all | 60 to 75, 75 to 100 |
| Reports between plans (ms a plan) | none | 21.1, 19.4, 21.0 | 22.1, 21.2 |
| Plans in 30 s, of 150 due | 141, 139 | 151, 152, and 213 in 43 s | 150, 151 |
| Command on every node (s) | 0.28, 0.20 | 0.24, 0.16, **12.6** | 0.20, 0.19 |
| Oldest plan, follower paused (s) | 0.74, 0.66 | 0.81, 0.78, 0.78 | 0.89, 0.82 |
| Leader paused (s) | 0.84, 0.65 | 0.78, 0.97, 0.88 | 0.92, 0.81 |
| Leader killed (s) | 0.70, 2.54 | 0.83, 1.07, 0.59 | 0.65, 0.79 |
| Instances taken for silent | 0, 1,395 | 0 | 0 |
| Leader's memory (MB) | 136, 144 | 251, 253, 252 | 259, 251 |

The goal is still missed. The work on reports moved and did not shrink: the planning thread is busy for a little longer than before. The changes were measured together, so we cannot say what each gave.
No kill in five took over 1.1 s, where three of the four before had taken over 2.4 s; but the pauses cost about 0.1 s more, and we do not know why.

Two failures are unexplained. The 12.6 s came once, after the changes, and we cannot rule them out as its cause; the benchmark now also prints the oldest plan before any fault, which was under 0.4 s in the next two
runs that joined. And we had blamed the failed joins on the search that the relays now hold back, yet one happened again, with no stall in the leader's log.

Untried: computing the once-a-second outlook off the planning thread, which is the likeliest way to 50 ms since it about doubles one plan in five; and TLS session resumption.
