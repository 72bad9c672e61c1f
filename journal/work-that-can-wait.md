# Work that can wait

Figures are from virtual time on simulated accelerators. Those from smaller fleets are scaled to all of Larkspur, unless they are called the small site's (500 instances, 560 kW).

## The problem

A site that saves power has almost nothing to cut, and one that is ready burns about 1,400 kW all year. Short jobs that can wait are load that is useful, and stops on command.
The goal was 1,100 kW, firm and on offer, from the production mix with `save` and 1,800 jobs a second, with nothing kept on to be cut. **We reached 1,050 firm, and [1,030](#a-second-look) once the site drew less.** The first sections tell of the first 1,000.

## What each change gains

`waiting/jobs` at 0.3, seed 1, under a command for 1,100 kW. Differences under 40 kW are noise.

| | Baseline | On offer | Cut at 10 s |
|---|---|---|---|
| The same jobs, which may not wait | 5,877 | 268 | 319 |
| The Wait lever, with flows of their own | 5,865 | 895 | 908 |
| And the Batch lane: what ships | 5,901 | 998 | 970 |
| The lane at 44 ms a token, and not 40 | 5,894 | 986 | 966 |
| Other requests join the lane, if their time past the deadline is under 1/2, 1/5, 1/12 or 1/30 of their packed price | 5,877 to 5,894 | 961, 955, 971, 1,005 | 922, 915, 932, 961 |
| The same, if under 0.1% or 0.01% of their kind outlast the deadline | 5,881, 5,891 | 941, 996 | 923, 959 |
| `commitment_kw: 1100` | 6,087 | 1,195 | 1,126 |

At full size, on seeds 11 to 13, 21 and 22, which nothing was tuned on, 979 to 1,000 kW were on offer and 1,000 was firm in 4.8 to 6.9 s. Nobody was late or refused.
A command for 1,100 on seed 1 took 17.9 s. With `commitment_kw: 1100`, seed 11 offered 1,137 and was firm in 4.4 s, for 177 kW of readiness.

**Why not 1,100.** The estimate behind the goal gave the jobs 525 instances, and the site drew 6,012 kW. We pack them on 480, and draw 5,880. Ten seconds into a cut we are lower than that estimate was,
but a cut counts from the baseline. A faster lane would meet the goal, and the scorer would not see it, since it measures readiness against `save` itself. That would be power kept on only to be cut, so it takes a commitment.
The lane's 40 ms is the pace of other packed lanes. At 44 it needs 6% fewer instances, the other lanes take as many more, and the site draws the same.

Our wrong guess was that production's short answers could share the lane, since its own 113 Quick instances are all stuck at the deadline. Each stray long answer then pins an instance by itself, where in the Quick lane they collide.
No bound gained anything. It was never committed: it was one more condition beside `Job.Brisk`, in `lanes.choose` and `chooseBatch`.

## How routers are paced

| Design | Why not |
|---|---|
| A share of arrivals starts, as for the other levers | Batch clients keep a fixed number of requests open, or send everything at once. Once they wait nothing arrives, and nothing would ever start |
| Only Batch instances take such work, and the plan sets their number | It needs no rates, but a site of four instances cannot set any aside, and long jobs belong in the packed lanes |
| A rate for each router in the plan | Exact, but plans would grow with the routers |
| **A share of the demand that each router has reported** | Chosen. Demand is its arrivals, and its backlog over one second |

Only the last was built. A router applies the share to the least of its last three reports, so a burst is not multiplied by a share that was worked out before it.
Gates see only work that starts, so the planner takes such a flow's rate from routers, and only its lengths from gates. The flows use the three tier numbers that were free, so no message changed its shape.

Lack of room paces nothing. A stranger's length is guessed high, and one request on an idle site would have waited for that guess. In an overload each queue has a window, which shrinks when a search fails.

## Overload

The small site with three times the jobs, for 60 s. Waiting work skips an instance that is over a load, of 255.

| Load | Needless waits | Other requests refused, of 15,000 |
|---|---|---|
| 191, as for flexible guests | Both seeds | 0 |
| 205 | None | 0, 0, 1, 2 |
| 220 | None | 5, 2 |
| 250 | None | 2, 4 |
| **220, and one priority lower at the gates** | None | 0 on four seeds |

## The rebound

| On the small site | Most over the run with no command |
|---|---|
| 1.6% for the backlog, from the ramp's end | 3.2% |
| The same, with the leader killed then | 6.4 to 7.0% |
| Rising to 1.6% over a minute, and a new leader remembers the demand | 1.6 to 3.04% |
| **The same, to 1.2%** | 1.2 to 2.0% on four new seeds |

After a cut, the lanes are sized by paces that were measured at a light load, so for 20 s they draw 1.5% more with no backlog at all. A new leader with no reports closed the Batch lane, and its next plan woke thirty other instances.
Routers record that a backlog dates from a cut, so that holds with any leader, or none. An overload's backlog that was there before the command gets its old power back, for as long as it would have had it.

The price is time: each minute of a 1,100 kW cut leaves about 17 minutes of backlog.

## Rack losses

Plans downgrade a third of flexible work if a cut could not bear the loss of two racks. On the ladder that first made every job wait, for a cut that needed three quarters of them.
Now work that could still be made to wait counts as that reserve, if it is 15% of the cut.

## A standing limit

Pacing whenever such a limit bound made jobs in a fleet's drill wait two seconds for nothing, so now only holding back paces them. The other levers keep 4.3 deviations for steering,
on top of the target's own margin. With that the small site ran over 3% under its limit while jobs waited. With one deviation, four seeds had no needless wait and kept the ceiling.

## Clients

A waiting request gets no status, and `resume` left a silent stream after 22 s. Repeating it each time would have put every long wait in doubt. So after 5 s it asks, at any router, how long its key and model may wait.
A request whose router died is in doubt all the same, and a 429 would claim that no work had started. So it waits out its time elsewhere, and then starts.

## The floor

These are at 0.4, seed 1, under an impossible command, and scaled up.

| | Cut at 10 s | Firm kW that this allows |
|---|---|---|
| Admitting nothing at all after the command | 1,060 | 1,178 |
| Ebbgate | 950 | 1,055 |
| The goal | 990, and about 1,010 to offer it | 1,100 |

The jobs draw about 910 kW, and all of that is gone in 6 s. The 110 kW between the rows is the production mix's new work, which must be served. It goes to instances that long answers keep awake anyway, and the flexible part to the small model.
To offer 1,100, that work would have to cost half as much. About 360 large instances are still awake at 10 s, each for a long answer. Having fewer of them lowers the baseline by as much, so only a higher baseline would raise the cut, and that is readiness.
The offer rose by about 30 kW when [brief requests](saving-power.md#the-offer-of-a-site-that-saves) left the forecast of a cut. At full size, seeds 31 to 33 offered 1,036 to 1,038, and 1,050 was firm in 7.8 to 8.3 s.

## A faster backlog

With 1.2% of the site's power, a fleet's drill let 300,000 of 696,000 requests expire. Most of the loss was not the share: on a ready site each waiting request woke an instance of its own.
For `waiting/jobs`, 3% allows no better than about 6 minutes for each minute of a cut.

| Design | Result |
|---|---|
| A ready site treats its uncut power plus 3% as a ceiling, and packs to it | The fleet's site drains a cut of 150 s in 28 s, and one of 420 s in 81 s. The small site took over an hour, and takes 24 s |
| The same for a site that saves ("Treat a backlog's 3% as a ceiling that the site packs to") | Not kept. A ready site follows the model of spreading by design, but the model of a saving one is out by over 1%. At 0.2 it rebounded by 3.7%, for a drain that was a tenth faster |
| A saving site gets 2.9%, less 4.3, 2.5 or 2 deviations of its noise | At 0.2 the first two gave 1.0 and 1.3%; at full size the second gave 2.0%. The third passed 3% on the small site. It ships with 3 |

With three sites of the resold fleet at 0.05, 559 of 28,391 requests that waited expired, and no wait was needless.

Four things made rebounds on the small site.

- The backlog took the freed power at once, before instances had emptied: 4.8%. It now takes a tenth of what is left each second.
- A backlog that had all of its pool's room was not paced, and gates took more: 3.15%. Our wrong guess was that the ceiling ended too soon, though it now stays 10 s more.
- A saving site's lanes were sized by the cut's light load. Keeping their old paces took one seed from 4.0 to 2.2%.
- Its Open lane overflowed as it formed again, which was so before this work too. A ceiling for the first minute took that seed from 4.7 to 3.2%.

## Clients that keep a fixed number of requests open

They send nothing while they wait, so all of their load looked like a backlog. After the ramp the site fell back to the cut's power, and needed minutes to recover.
Routers cannot tell such clients from traffic that has ended, but their backlog is never much more than was running. While that holds, the power of the missing arrivals is not counted as a rebound.

## A wait that runs out

Waiting comes before sending work away, so in a long cut jobs expired while peers had room. Putting the levers the other way round would spend leases on work that loses nothing by waiting.
A request whose time is up now overflows to a peer, as one that finds no room does.

## A second look

**1,100 kW.** At 0.4, 143 large instances outside the Batch lane are awake before the cut, and 141 at its deadline. Each has a long answer. Their idle and waking power is 370 kW of the pool's 406.
The goal needs 18 kW more: half of all the work that is still being done, or 14 instances that empty in time. The Batch lane has emptied by 5 s. We found nothing to move without readiness, and changed nothing.
At full size, seeds 31 to 33 now draw about 35 kW less before the cut, and offer 1,003 to 1,014 kW. A command for 1,030, held for a minute, was firm in 5.6 to 8.2 s.
[Cheaper brief requests](saving-power.md#brief-requests-on-instances-that-are-awake-anyway) are the likely cause, though other changes came between.

**The rebound** passed 3% on 2 seeds of 12 with leaders killed, both 2 s after the ramp's end. It was not the backlog. The Wait lever keeps room for steering, so it still held a third of the arrivals at the ramp's last moment.
They then came at once, to a Batch lane of 30 instances that needed 42.

| 12 seeds of the small site | Most over the run with no command, in the 30 s after the ramp |
|---|---|
| Unchanged | 3.87% |
| The lever lets go at 3% a second after the ramp (not kept: work waits longer) | 2.92% |
| **It must reach 0 with the ramp** | 2.67% |

**A flood** had three faults.

| Fault | Fix | Before, and after |
|---|---|---|
| Its first two seconds passed for noise, before any backlog was reported, and were remembered for as long as it lasted | Errors are not learned while such arrivals surge | A cut of 80 kW was held at 82 to 95, and now at 82 to 85 |
| Jobs took a last resort's chances | Work that can wait takes none | One run in 4 to 8 had a late request, and now none of 12 |
| Jobs filled the other lane beyond their usual limit | That limit applies there too | The offer rose by about 2 kW |

Lower limits of 140 or 170 again raised the offer, to 78 to 137 kW, and again made waits needless by the scorer's rule. So X4802 stays open.

**With no controllers** the mean of a 60 kW cut was short on 3 seeds of 32. A lower target alone left 2, since the schedule's packing was already the tightest.
Holding back more work to make room for 2 deviations of noise left 2 of 48. **With 4 it is 1 of 64,** at 59.7 kW, and the median is 64.2 where it was 61.9.

## Still weak

- A backlog that fills the pool (70,000 jobs in 5 s on the small site) is offered at 66 kW of about 135. Keeping jobs off other lanes' instances that are over a load of 140 raised that to 79 and 107 kW on two seeds, but they then waited needlessly on three of three.
- When all controllers are lost in a cut, its mean is now and then just short.
- Under a feed's ceiling the backlog is bounded only by the lever, in steps of a 128th of the pool's room.
- On a site of 100 instances with agents, two runs differ by over 1% from second to second, and single seconds passed the 3% by half a point.
- Closed-loop clients beside a large open-loop backlog recover only as fast as that backlog drains.
