# Levers and limits in one allocator

**Partly superseded** by [one-kind-of-limit](one-kind-of-limit.md). That replaces "The shape" and "How the rest plug in".

Figures are from virtual time on simulated accelerators, at a fifth of Larkspur, unless a row says otherwise.

## The problem

Four pieces of work were about to change the planner: other sites, work that can wait, feeds, and groups of ranks. It knew one lever, flexible work, by name throughout,
and one limit, the command. Each piece would have added its own share, its own search and its own case in steering, the offer and the schedule.

## The shape

This section and the next are superseded by [one kind of limit](one-kind-of-limit.md). The order of harm and the design for feeds still stand, but `Needed`, `FirmWithoutKW` and the numbered levers are gone.

- **A lever** takes a share of a flow from its pool, and gives some or none of it to another pool. `forecast.Pool.Share` is the only place where the forecast sees that.
  A lever has three methods: weigh a new estimate, pull, and how fast to let go.
- **Its price is its place in an order,** not a number. We considered a price in kW for each harmed request, with one search across all levers. But nobody can say how many
  waiting jobs are worth one downgraded answer, and an operator must be able to predict what a cut will do. So the options are a ladder: a lever is used only once all milder ones are used in full.
- **Packing is not on the ladder.** Every option is the *tightest* packing for some use of the levers, and the first uses none. Packing then gives back what is to spare, five times a second.
  We thought of making it a lever like the others, but it changes the instances and not the work, and it alone is quick enough to steer by.
- **Standing limits lower normal operation.** A command then steers between the fewest instances and that.
- **The power unit** is `forecast.Instance`. Nothing after the estimator looks inside one.

The first step changed no result: `lab check` on 13 scenarios printed the same table as 0.5.0, digit for digit.

| `lab firm`, three seeds | 0.5.0 | Reshaped | With saving and limits |
|---|---|---|---|
| `larkspur-peak`: firm, and on offer, kW | 330, 317 | 330, 317 | 330, 322 |
| `production` | 236, 225 | 236, 225 | 236, 226 |

A plan for 5,000 instances took a mean of 2.0, 2.0 and 1.9 ms of CPU in 0.5.0, and 2.1, 1.9 and 2.0 reshaped, timed alternately by `bench/controller --virtual --scale 1`.
The 99th percentiles were 6.0 to 6.2 ms, and 6.0 to 6.5. With the four feeds of `limits/feeds`, one run took a mean of 2.7 ms.

## How the rest plug in

| Work | Planner | Routers |
|---|---|---|
| Work that can wait | Built as flows of its own, and not as a share of each: see [work that can wait](work-that-can-wait.md) | A share of the demand that each has reported |
| Other sites | An `Away` constant after `Wait`. Its `weigh` is bounded by the room that is leased. `FirmWithoutKW(Away, …)` is `available_alone_kw`. A receiver grants leases from `Room`, given the load that it would take | The same, with a peer for each share |
| Groups | The estimator lists one `Instance` for a group, with all its ranks' answers and a `Hardware` for the whole. `gave` copies its role to each rank's slot | They choose a rank |

Three things are not done for them. `Needed` pulls levers until a cut would also bear the loss of racks, and only `Downgrade` has a bound on that.
`Downgrade` counts the room in its next pool as if no milder lever were used, which errs low. And `planner.named` writes only moves between pools into a plan.

`Room` is in use as `room_share`, and `FirmWithoutKW` as `available_without_downgrade_kw`.

## Feeds

Split into fifty sites, Larkspur's offer fell from 1,190 kW to 730, so a feed had to be a limit inside one plan. We weighed two designs, and built one.

| Design | For | Against |
|---|---|---|
| A count of busy instances for each pool and feed | Exact | Overlapping feeds make it an integer program. Every forecast gains a dimension, and routers' overflow needs each feed's count |
| **Cap instances, and rank them last** | The forecast still takes the first N of one ranking. Overlap is only "every feed must have the power". Routers learn one role | It counts every uncapped instance as busy, so it caps idle ones on a feed that is not near its ceiling |

That cost proved small, since a capped instance that the plan did not want changes nothing. It is also what makes overflow safe: whatever routers do among the uncapped instances, the feed stays under its ceiling, even with no controller.

Each feed has two budgets: its power once capped instances have emptied, and its power in 2 s. The first alone would approach a new ceiling only as fast as the chosen instances drain.
The second alone would take their lanes from packed instances that cannot empty anyway, and would downgrade work for a shortage that lasts seconds.

Here a quarter of the machines get a ceiling by command, and the other three quarters have standing ones. Nobody was late or refused in any row.

| Traffic and fault | Ceiling, kW | Highest 10 s mean from 10 s on | Others kept theirs |
|---|---|---|---|
| Plain chat, 11% under (`limits/feeds`) | 243 | 238.4, under it after 4 s | Yes |
| The same at full size | 1,215 | 1,200.5 | Yes |
| The same on real processes, at a 25th | 48.6 | 47.0 | Yes |
| Production mix, 12% under | 217 | 211.8 | Yes |
| Chats with prefix caches | 240 | 234.2 | Yes |
| Plain chat, 20% under, and then a firm cut of the site | 220 | 215.0 | Yes |
| The leader killed 2 s after the command, then four machines, then two routers cut off | 243 | 237.3 | Yes |
| No controller for 80 s | 230 | 224.7 | Yes, and so did the site |
| Production mix, already packed by the other feeds' ceilings | 190 | 211.6, reported short | Yes |
| Production mix at a site that saves | 184 | 194.0, reported short | Yes |

In the first row the feed falls by 37 kW, and the site by about 25 at first. Most of the *work* goes elsewhere, but on a ready site the large pool has no idle instance, so it is packed tighter there and the site draws less.

Sixteen random fault schedules on `limits/feeds` kept every promise, as did twelve on `limits/standing`, at a tenth of the size.

## The site's standing limit

The obvious way was a ceiling command that never ends. But commands carry baselines, a hold that decides whether the next cut inherits one, and settlement; long ceilings have been a source of bugs in all three.
As part of normal operation it touches none of that. Under a limit of 1,200 kW on a site that would draw 1,324, the highest 10 s mean was 1,188, and a cut of 160 kW from there was firm in 5.5 s.

## Commands on feeds

They are in a list of their own in the record, because every rule for the site's commands assumes a baseline. So a feed takes a ceiling and not a cut. A cut would need each feed's baseline, with all the rules for inheriting one.

## Still weak

- Keepers are never capped, so a feed that holds many of them can fall only so far.
- With no controller, a feed's ceiling neither starts nor ends. Plans' schedules have no stages for feeds.
- A feed is held about 2% under its ceiling. No loop trims that.
- Status reports a feed's shortfall once it is due. It does not forecast one, as it does for the site.

## A scheduled ceiling with no controller

A cut's schedule opens shares of groups, which know nothing of feeds. So each plan lists, for each coming ceiling, the instances that it would cap once their work had ended. Routers treat those as capped from 30 s before its start.
Overlapping ceilings are worked out apart, so together they cap a few too many. The list first went in the schedule, which every gate gets in every plan: a bit a slot for each gate grows with the square of the site. It is now in the pools' part, which only routers get.
