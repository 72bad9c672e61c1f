# The campus of agents in virtual time

The goal is one run of twelve units, with a shared tier and rest, in under an hour on 32 cores. We had estimated 6,300 to 7,700 s on one thread, and over 38 GB. One machine of ours could not hold that, so the question needed a larger one.
All figures are from simulated accelerators, and no step below changed a record of any golden run.

**No run has reached its end, so the goal is missed, and there is no score.** The first was stopped since no machine rested on its build, and the second when its machine was needed. Each shared its 32 cores with a load of 30 to 100.
The first 810 s took 2,366 s and 9.0 GB, at 2.5 s for each simulated second before the call and 5 as rests began. At those rates the scenario's 1,505 s would take 75 to 100 minutes.

```sh
ebbgate drill bench/campus/agents.yaml --virtual --scale 12 --out out
```

| Status's figures, kW, on one seed | Goal | The campus | Twelve times a unit, on the same build |
|---|---|---|---|
| On offer at the call | 12,000 | **10,166** | 9,876 |
| Cut at 30 s | 12,000 | 12,324 | 12,600 |
| At 60 s | 13,800 | 14,072 | 14,280 |
| At 90 s, as rests begin | 13,800 | **10,487** | 11,100 |
| At 120 s | 13,800 | **12,884** | 12,240 |
| At 150 s | 31,200 by 300 s | 31,561 | 31,812 |
| At 210 s | 31,200 by 300 s | 31,909 | Not read |

True power went from 77,760 kW at the call to 65,848, 64,060, 67,767, 65,184 and 46,252. We did not read the cut at 10 s, nor how many were late.
The unit was scored to 965 s, and failed: its first step took 10.8 s, two requests were late, and status promised 1,218 kW for 30 s into the last step, when the cut was 886.
So a campus does what twelve units do, and shares a unit's two faults: its offer is low, and its cut dips as rests begin. A run in which no machine rested had 14,265 kW at 90 s.
These runs were made before turns gathered between cuts, which adds about 60 kW to a unit's offer.

## What was tried

Each row adds to the last. They are single runs on a busy machine, whose neighbours move CPU time by a fifth.

| Step | Gain |
|---|---|
| **An engine's cache keeps pieces, not blocks.** A map entry for each 64 tokens was 22% of the CPU, and two thirds of the memory | With the next two, `agents` at 0.3 for 400 s went from 35 CPU-seconds and 1,061 MB to 23 and 359 |
| **`Crowding` goes on from where it last looked.** It read every idle context at each report, a real gate's too | 5% by the profile, of which 3 remain in a deep cut |
| **Calls are searched for an island only if a router is on one.** Any site that rests visited every live request ten times a second | 4% by the profile |
| **A Bloom filter before a cache's marks.** A proposal looked up 230 absent marks, in a real gate too | `Cache.Match` fell from 5.7% of the thread at three units to 2.1% at twelve |
| **Reports, ticks and notices on many cores.** Each gate's part is prepared anywhere, and taken into the world in the old order | At a campus, 68 of 390 s leave the main thread |
| The same at 1,000 machines | **Not kept.** Larkspur took 45 s by the clock and 51 of CPU, against 42 and 44 for a build that also lacked others' changes. Its gates had fitted one core's cache, and now had to be fetched back |
| The same for routers' plans | **Not kept** (in history, with the row above). A campus has 40 routers, too few to share out |
| **Conversations wait in a heap.** A sorted list made drawing the traffic quadratic, and it is drawn twice | Counting a campus's requests had not ended after 170 s, and takes about 25 |
| Huge pages for the heap | **Not kept.** Nothing at one unit, and perhaps a tenth at twelve, in one pair of runs. The long runs below had them |

On an idle EPYC, a unit's first 240 s took 39 to 46 s, where they had taken 51 to 63. **Larkspur's drill gained nothing.** Three runs each, side by side on a busy machine, took 94 to 95 s on 0.7.0, 114 to 117 before this work, and 116 to 119 after it, with that time's other changes.
It has no caches, and its profile is flat, with reports a third of it and no function over 6% by itself.

## Where the time goes

Each column is 150 simulated seconds of the campus, with 6,700 requests a second and no machine resting, on a machine with a load of 33 to 53 on its 32 cores.

| Seconds of CPU | Before the call | From the call |
|---|---|---|
| Routers: a request's arrival, home and replies | 89 | 141 |
| Gates: proposals and commits | 35 | 111 |
| Engines' steps and the tier's loads | 51 | 53 |
| Gates' ticks and notices, as far as the main thread does them | 38 | 57 |
| Reports: making some, and the planner's taking in of all | 34 | 30 |
| Plans | 21 | 20 |
| Answers' ends, arrivals, power, the agenda and the rest | 54 | 72 |
| **The main thread** | **322** | **484** |
| It waited for helpers or for a core | 34 | 32 |
| Helpers, on other cores | 71 | 78 |
| Collection, and the scorer, on other cores | 49 | 60 |

The work is 3 to 4 CPU-seconds a simulated second, so 32 cores shared perfectly would play the scenario in under 200 s. We use 1.25.

**What stands in the way** is that a request is a chain of small events at a router, a gate, an engine and the tier, and a site has one agenda. Most of that time is spent waiting for memory: no function has over 6% by itself.
A hop takes 0.25 ms, so threads could run that far apart, with about 100 events between two barriers. But the tier calls engines with no delay, a router closes a stream with none, and all nodes draw from one source of randomness. Each would need a delay or a source of its own, which moves every pinned run.
Within one agenda, taking in reports and drawing arrivals beside the main thread would gain 8%.
