# A change of leader, at ten times Larkspur

## The problem

On 21 virtual machines, with 10,000 gates whose engines are counters, plans were 1.07 to 2.11 s old after a leader's loss. The goal is 1 s.
[The first study](feed.md#on-separate-machines) took the election as given, tried two small things for the rest, and concluded that the election alone would sometimes pass the goal.

The floor is the last plan's age (up to 0.2 s), Raft's timeout (0.2 s), a vote, one report from each gate (4 MB), a plan, and its way down. That is about 0.6 s at worst.

| Step, on virtual machines | Before | Now |
|---|---|---|
| The election | 0.32 to 0.89 s | 0.29 to 0.46 s, in four kills that we timed |
| Hearing the fleet, and starting a planner | 0.22 to 0.57 s | 0.06 to 0.16 s, and once 0.27 |
| The first plan, and its delivery | About 0.2 s | 0.09 to 0.32 s, and once 0.57 |

## The election

Raft's follower does not act when its timeout passes. It looks at a random one to two timeouts after it last looked, and a pre-vote needs both followers to have given up.

| Option | Verdict |
|---|---|
| A timeout of 0.1 s | Not run at this size. The lease may be no longer, so any stall of 0.1 s would depose the leader |
| A follower sends itself `TimeoutNow` | Not built. That skips the pre-vote, so a follower that is cut off would depose a healthy leader on its return |
| Campaign when the leader's port refuses a connection | Not built. It does nothing for a pause, or for a machine that loses power |
| **Have Raft look as soon as the timeout has passed** | Chosen. Shortening the timeout through `ReloadConfig` makes it look at once |

Followers look 50 ms apart, or they would split the vote. The timeout is unchanged, and a leader that is out of touch for that long gave up its lease anyway.
On fake time, 1 or 2 failovers in 10 took under 0.32 s before; now at least 8 do, in each of 30 runs with three members and with five.
On real processes a kill's median fell from 0.49 to 0.30 s, and the worst of any fault from 0.80 to 0.34 s. We did not count false elections before and after. There were none in 16 minutes on virtual machines.

## Hearing the fleet

Giving a new planner its roster takes 50 to 105 ms, more than a plan. A follower now does that whenever the roster changes, for 19 MB.
An earlier try did it after the election, where it only competed with the reports, and gained nothing.

That and the election were the first run below, and were not enough. Its logs showed something that two faults on one machine never reach: a leader that has just lost its place has no streams, and nor has one that restarted.
So after a few faults every report comes through one follower, on one stream. The leader decoded each batch on several cores and waited for them all before it read the next,
so twenty times over it waited for the slowest core of a virtual machine. Now the stream reads on, and the planner takes what is ready, in order.

| Ten faults of the leader in each run | Hearing the fleet | Oldest plan | Over 1 s | Faults with instances taken for silent within 10 s |
|---|---|---|---|---|
| Before (two runs, ten faults in all) | 0.22 to 0.57 s | 1.07 to 2.11 s | 10 | 2 |
| The election, and a planner made ready | 0.02 to 0.62 s | 0.57 to 1.63 s | 6 | 3 |
| Decoding that does not hold the stream | 0.06 to 0.16 s | 0.57 to 0.997 s | 0 | 0 |
| The same, on a later planner | 0.09 to 0.27 s | 0.52 to 1.013 s | 1 | 0 |

Three smaller changes came with the decoding, and were not measured apart: hubs hear of a plan before nodes do, reports of up to 0.6 s are replayed (it was 0.4), and the planner no longer waits for settlement's counts.
The fleet's machines also went from three cores to four, and one whose host took 36% of its CPU was replaced before the last run. So the rows differ by more than the code.

**Both times near 1 s were a run's first change of leader.** Once the first plan took 253 ms, and once the loop did not run for 170 ms while it gathered. It is then that the new leader carries most nodes.
We suspect a collection of its larger heap, or its host, and did not trace it.

## A paused follower

This proved worse than a paused leader: plans were 1.3 to 1.7 s old, and in two runs of three 65 and 310 instances were taken for silent. A follower carries half of the relays.
Their nodes took [detours](detours.md) after 0.3 s, but the relays waited 0.5 s like any node. By then they were checking thousands of signed reports, and the last took another 0.5 s to move.

Hubs are few, so they now get a heartbeat every 50 ms, and a relay leaves after 0.2 s. On one quiet machine, in three alternate runs, the oldest plan went from 0.81, 0.89 and 1.19 s to 0.56, 0.63 and 0.64.
It has not been run on separate machines.

## Instances taken for silent

In the first run, each case came just after a stall of the benchmark's own process, of 0.2 to 0.75 s, which stops a thousand gates and all their neighbours at once. The benchmark now prints its longest stall beside each figure.
None came in the 28 faults of a leader or a relay in the last two runs.

## The benchmark's cut was short

It ended `short`, at 9.6 to 10.6 of 12 MW, and we feared for the planner at that size. It did the same at Larkspur's size. The counters' reports lacked what the new planner steers by:
each request's expected answer, the engine's step time and its KV memory. Nor did a busy counter refuse a request that was meant to be alone.
With those four, which we did not try apart, Larkspur's size went from 945 to 1,274 kW at 10 s, and ten times holds 12.5 to 12.7 MW. There are also 40% more running answers, so the earlier plans had had too little work.
