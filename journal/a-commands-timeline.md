# A command's timeline

## The problem

[0.7.0's table](where-the-time-goes-0.7.md) needed a patched build to say when a command was durable and when each node had its plan. It then needed 1,043 logs, and each host's clock offset.
An operator whose cut came late could learn none of that. [The manual](../docs/control-api.md#a-commands-timeline) has what the leader now keeps, and [a later entry](whose-answers-held-a-cut.md) what its first use added.

## When a node had the plan

| Option | What is wrong |
|---|---|
| The time of its first report that names the plan | Reports are 200 ms apart, and the plan takes 10 to 50. A node of 0.7.0 still gets this |
| The node's own time | Clocks differ by as much as is being measured. Not built |
| An acknowledgement for each plan | 12,000 more messages at the moment when the leader is busiest. Not built |
| **How long ago, in its usual reports** | One number for 10 s after the command or the leader changes. It includes the report's way up, so the leader keeps the least of at least five |

The node need not know what the leader is timing. It tells when its plans last took a turn, and any later turn can only make the time later.

## When closed instances were empty

The leader has that from reports already. But the main job kills the leader 0.3 s into the cut, so the next one must go on counting. A time for each of 60,000 instances would be 240 kB in each handover, five times a second.
It hands over two bits a slot and a count for each tenth of a second. A test holds the whole book of 12,000 machines and 16 commands under 64 KiB.

Our first rule dropped an instance as soon as a plan opened it again. The scorer reads the same from the engines' own records, and showed that rule to flatter the cut. Both runs are of 3% of Larkspur, with the leader killed after 2 s.

| Large instances empty: half / 90% / last, s | By the engines | By the timeline |
|---|---|---|
| Dropped once opened | 7.3 / 13.7 / 14.8 | 6.3 / 10.1 / 10.3 |
| **Dropped once opened and given work** | 6.9 / 13.5 / 14.0 | 7.3 / 14.1 / 16.5 |

The instances that it had lost were the slowest. The sets still differ: the scorer counts those that took nothing after the first second (13), and the timeline all that were closed while the site was shedding (20).
For the same instance they gave 14.0 and 14.1 s, and the same answer. The scorer keeps its own rows, since it may share no logic with the product, and since virtual time has no timeline.

## Where it is kept

In the handover, and not in the ledger. It is a diagnosis and no evidence, and the ledger would need an entry after each phase. So a leader that dies within 0.2 s of a command leaves no times for its first steps.

## What is left

- A feed's ceiling, and a command that never binds, have none. Plans do not name them.
- A rest's phases are not in it.
- The delivery of a plan is not handed over. If the leader dies first, its nodes stay uncounted, and the takeover has the next plan's.
