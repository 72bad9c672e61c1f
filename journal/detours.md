# Reaching the leader by way of a neighbour

All figures are from simulated accelerators, or from engines that are only counters.

## The problem

When gates lost the controllers and routers did not, the leader took every gate for dead and said so in its plans, and the routers passed those plans to the gates. A cut fell from 101% to 10%, though it held with no controller at all.
After 15 minutes the gates left the roster, and every request got a 503. Plans could already travel between routers and gates, but reports could not.

## The choices

| Choice | Why not |
|---|---|
| Keep a silent gate in the plan while routers say that they reach it | The leader would steer a fleet whose load it cannot see, for hours |
| The plan names the missing gates, and routers fetch their reports | It needs a plan first, so a new leader's first has nobody. The leader must also guess which router reaches which gate |
| A router splices a gate's TLS stream through to a hub | It needs no new trust, but a thousand handshakes within half a second, and does nothing for a router that is cut off too |
| **A node that misses a plan asks a neighbour** | |

Only the last was built. The node itself is the first to know, and the rule is the same for a gate and a router, so a gate can go by a router that goes by another gate.
Each counts its hops from a working stream. The planner is not changed at all: a report reaches it through the same call, whichever way it came. `core/detour` has the decisions for both the real shell and virtual time.

It replaced the passing of plans with offers and pings, which went.

- **Reports are signed.** Otherwise one router could take any gate off the roster. A signature costs a hub about as much as a plan costs a gate, and a copy of a report that it already has is not checked.
- **Gates speak first,** which the link did not allow. A note is data on a stream number that is never opened.
- **A stream can fail one way.** A gate whose reports are lost goes on getting plans for 2 s. So each heartbeat says how long the way up has been silent.
- **A neighbour is kept while it answers,** even with no way of its own. So a new leader has the whole fleet before its first plan.
- **A stand-in's nodes keep asking,** or they would never learn of a leader that only the routers hear.
- **A deaf leader forgets nobody.** Otherwise 15 minutes cut off from everything would end in an empty roster at the moment of healing.

## Results

| | 0.3.0 | With detours |
|---|---|---|
| Real processes, 48 instances: the cut before and after gates lose the controllers | 101%, 10% | 103%, 107% |
| The production mix at full size in virtual time, 60 s of that in a 1,000 kW cut | 5,700 refused | None refused, and a least cut of 999 kW |

On real processes at ten times real speed, four gates were cut off for 62 minutes, in which one restarted and the leader was killed. All 3,892 requests completed in each of two runs.
Both ran on machines that stalled: 1 and 14 requests were late, and 1 and 10 were moved and so run twice. We did not trace those, or run the same hour with no partition.

In nine kinds of partition in virtual time, among them one way, with a dead leader and with no quorum, no plan gave up on any instance.

## The first version fed an overload

At Larkspur's size it passed everything. At ten times, on one 32-core machine, the fleet took 31 to 47 s to join where it had taken 9, and after a pause of every hub it was whole in 10 s, 14 s and never.
Each gate with no stream sent three signed copies of its report a period, each with its whole declaration, and hubs checked them all while they should have been shaking hands.
After an election every gate also took a detour, since its router had the new plan a few milliseconds sooner, and plans were 1.0 to 2.0 s old where they had been 0.7 to 1.0.

- A searching node encloses one copy, and none if a hub still answers it.
- After 2 s it asks one neighbour a period, not three.
- A declaration goes only to the chosen neighbour, twice a second.
- A stream that has worked for under 0.3 s is not offered to others.

These were made together, and the join then took 10 to 14 s. Two more faults of the same kind followed, both in a process that ran 1,040 nodes and was short of CPU.

- **Each note had a goroutine,** and one such process grew to 15 GB. Notes now wait in a short queue, and the rest are dropped.
- **A starved node took its own lateness for a lost stream.** Held to two cores and paused three times, a process recovered in 3 s with no detours, and not in 25 s with them.
  Sending and decoding fewer whole plans did not mend that. What did was the rule that the search for a hub already had: a node that is behind with its reading, or with its own timer, asks nobody.
  It then recovered in both runs, after about 1 s and 12 s, on a busy machine.

[feed.md](feed.md#a-gate-gets-its-own-slots) has the figures at ten times.

## What is left

- A detour carries no loads.
- If only one gate in a thousand reaches a controller, routers need some seconds to find it.
