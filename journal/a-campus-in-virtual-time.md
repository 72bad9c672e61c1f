# The campus of agents in virtual time

The goal is one run of twelve units, with a shared tier and rest, in under an hour on 32 cores. We had estimated 6,300 to 7,700 s on one thread, and over 38 GB. One machine of ours could not hold that, so the question needed a larger one.
All figures are from simulated accelerators, and no step below changed a record of any golden run.

**One run has reached its end. It took 66 minutes and 16.8 GB, so the goal of an hour is missed,** even on a shortened schedule.
It was of `4744ae13`, which is before [the last changes for a shared tier](jams-on-a-tiers-links.md), on recorded sessions with seed 801. It shared a 32-core AMD EPYC with a load of 15 to 40.
The call came at 600 s and was held for 420 s, where the scenario holds it for 900. The built-in traffic is alike:

```sh
ebbgate drill bench/campus/agents.yaml --virtual --scale 12 --out out
```

| True power's cut, kW, from 77,633 | Goal | The campus | Twelve times a unit, at `ee74abbf` |
|---|---|---|---|
| On offer at the call | 12,000 | **11,439** | 10,992 |
| At 10 s, when 12,000 is asked | 10,800 | 10,999, after a t90 of 9.7 s | 11,400 |
| At 60 s | 13,800 | **12,973** | 13,956 |
| Its least from then until rests showed | 13,800 | **12,477** | |
| From 300 s | 31,200 | 31,575, and 30,762 in the least 10 s | 31,680 |

So the first step was in time and the last was held, but Ebbgate did not offer the first, and missed the second by 6%. The scorer cannot call the first step firm, since the second replaced it after 30 s. Status was honest throughout.
5,444 machines rested. The cut passed half of the last step after 161 s, nine tenths after 236, and all of it after 252.

**The run failed.** Of 6,666,850 requests none was lost or refused, but four were late and three started twice.

| Fault | What the record shows |
|---|---|
| Four first tokens were late | All were in the cut. The three that the report lists were long turns, 0.07 to 0.8 s over |
| Three prompts started twice, with no fault | Each had 50,000 to 92,000 tokens, and came 1 to 5 s after the release. Its gate gave it up 3 to 9 s later, before any token, and another instance answered in time. That looks like [a jam that was taken for a slow tier](jams-on-a-tiers-links.md#the-problem), which has since been mended. The campus was not run again, so that is not shown |

## Where the time goes

| Seconds | Before the call | In the cut | After the last arrival |
|---|---|---|---|
| Simulated | 600 | 425 | About 670 |
| By the clock | 1,800 | 1,680 | 490 |
| Routers: a request's arrival, home and replies | 624 | 645 | 42 |
| Gates: proposals and commits | 187 | 242 | 21 |
| Engines' steps and the tier's loads | 309 | 199 | 32 |
| Gates' ticks and notices, as far as the main thread does them | 223 | 249 | 68 |
| Reports: making some, and the planner's taking in of all | 148 | 77 | 64 |
| Plans | 128 | 121 | 194 |
| Arrivals, power, the agenda and the rest | 119 | 95 | 22 |
| **The main thread's CPU** | **1,738** | **1,628** | **443** |
| Helpers, on other cores | 378 | 245 | 179 |
| Collection, and the scorer, on other cores | 210 | 182 | 53 |

The columns are sums of profiles of a minute each, so their edges are good to a minute. The main thread computed for 96% of the time. Nothing waited for a disk, though the history took 4.1 GB.
The run used 5,130 CPU-seconds, so 32 cores shared perfectly would need 160 s. We took 25 times that, on 1.3 cores.

| Instances that the cut closed | How many | Half were empty after | 90% | The last |
|---|---|---|---|---|
| Large | 8,319 | 3.4 s | 8.7 s | 39.7 s, for an answer of 2,822 tokens |
| Small | 2,000 | 2.3 s | 5.4 s | 15.8 s, for one of 3,988 |

The drill has a tail too. Its last eight minutes play a nearly idle campus until the longest answers end, and plans are then the largest part. Without them it would have taken 58 minutes.

**What stands in the way** is that a request is a chain of small events at a router, a gate, an engine and the tier, and a site has one agenda. Most of that time is spent waiting for memory: no function has over 6% by itself.
A hop takes 0.25 ms, so threads could run that far apart, with about 100 events between two barriers. But the tier calls engines with no delay, a router closes a stream with none, and all nodes draw from one source of randomness. Each would need a delay or a source of its own, which moves every pinned run.
Within one agenda, taking in reports and drawing arrivals beside the main thread would gain about 8%.

## The first runs, which were stopped

The first was stopped since no machine rested on its build, and the second when its machine was needed. It had played 810 s in 2,366, on the built-in traffic, and from that we expected 75 to 100 minutes for the whole scenario.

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
So a campus did what twelve units did, and shared a unit's two faults: its offer was low, and its cut dipped as rests began, which [is mended](mending-rest.md#a-dip-as-rests-began-beside-a-shared-tier). A run in which no machine rested had 14,265 kW at 90 s.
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
