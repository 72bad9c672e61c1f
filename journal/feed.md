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
45 to 48 ms on average and over 75 ms at p99, against a goal of 50, and a killed leader left some gates without a plan for 2.5 s. Neither has been profiled at that size.
Untried: giving reports to the planner as they arrive (about a quarter of a step, in a profile of a small fleet), computing the outlook off the planning thread,
TLS session resumption, and slowing a node's search when every hub that it finds is also without plans.
