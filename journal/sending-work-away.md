# Sending work away as a lever

Figures are from virtual time on simulated accelerators. The workload is eight sites with ServeGen's clients, agents and batch work, and the three southern ones are called together.

## The problem

A busy site's cut is bounded by the work that it must still serve. With nothing downgraded, 0.5.0 gives a site 1,390 kW firm and 1,570 by five minutes, and a fifth of that if it keeps no readiness.
Three quarters of its requests could run elsewhere.

## A flow must not shrink as the lever is pulled

The planner learned traffic from gates, which never see a request that has left. A lever that took 77% of *that* would take it twice, and one that was let go would bring back work that no forecast had.

| Option | Why not |
|---|---|
| Flows stay local, and the lever is a change from the present | Rates are remembered for 3 to 20 s, which is all of a cut's deadline |
| Gates mark which requests could have left | Their record of a start is a CBOR array, so 0.5.0 could not read a longer one. And they still would not see those that did |
| **Routers report every new request as pinned, movable, left or guest** | Chosen. What left is added to its flow, so a flow is all that its clients send |

Shares are by work, not by requests. A site with no peers reports nothing, and its levers have no use.

## The same share of every flow

The downgrade lever moves the heaviest tiers first. We did not do so here, and did not measure it. A conversation's turns can fall in different tiers, and would then part from their cache.
And a peer would get another mix of work than it had granted room for. The cost is that a partial cut sends more requests away than the fewest possible.

Long cached contexts are a second lever, after the first. They first eased as fast as it, at a tenth a second. In a call of three steps their lever was pulled at 420 s, back at 0 by 432, and pulled again at 450. Each trip reads a context again.
They now ease twenty times more slowly, and other work comes home in their place.

## Results

At a fifth of the size, on seed 2 alone. Earlier work used seed 1. Each site was sent an equal part of the call. Each cell is the largest step that the power curve would have met, in kW at full size, for the worst of the three sites: firm / at 60 s / at 300 s.

| Sites | Work may wait | Goal | Reached | Baseline | Late, refused or out of place |
|---|---|---|---|---|---|
| Ready, nothing downgraded | No | 1,860 / 2,300 / 2,750 | 2,015 / 2,465 / 2,785 | 7,420 | 0 of 9,973,829 |
| Saving, nothing downgraded | Yes | 700 / 1,100 / 1,500 | 810 / 1,150 / 1,510 | 6,090 | 0 |
| Resold | Yes | 1,200 / 1,550 / 2,700 | 1,245 / 1,720 / 2,735 | 7,420 | 0 |

No receiver passed its limit. The resold run still failed: 23 requests waited needlessly at receivers before the call, and 299,719 waits ran out after the traffic had ended.
Before the call a ready site offered about 2,070 kW, and 1,320 alone.

Receivers' long turns hit their caches 0 to 4 points less often when ready, from 1 more to 6 less when saving, and from 6 more to 2 less when resold.
In the ready run their keepers were at the bound that protects other traffic. Guests' contexts now raise that bound. The resold run had that change, but no run measured it alone.

Small sites do worse, since noise and whole instances take more of them. At a twentieth, with no waiting, the ready sites reached 2,000 / 2,380 / 2,700, and the resold ones 960 / 1,520 / 2,740.
The built-in `fleet` reached 1,980 / 2,260 / 2,540 there, and one request of 2,758,224 was 0.01 s late at a receiver.

A hold of an hour, with three sites at a twentieth and no waiting, was firm and had nobody late. It was not steady: for a cut of 88 kW, 39 of its seconds were outside 80 to 95 kW.
Its two receivers' hits fell by 8 and 4 points. A hold of four hours has not been run to its end.

## What went wrong on the way

- **A small cut sent a tenth of its work away for good.** The rule that a cut should bear the loss of two racks pulled the lever. It now pulls none where nothing can be downgraded.
- **Kinds that run elsewhere are never seen to end,** so in a long hold they would fade from the table, and be forecast as strangers. Unseen kinds are now kept while work is away. This was reasoned, and not seen.
- **Forecasts became not a number 38 minutes after traffic stopped.** Two sums with a memory of 3 s had faded into subnormal numbers. One was new, and the other had been there for any idle site.

## Still weak

- Nothing is sent within an area, even for a feed or a standing limit, where it would help. The offer and the limits share one ladder of options, and only a cut must leave the area.
- In its first seconds a site's forecast is so unsure that its `limit_kw` can pull the lever. A few hundred requests leave, and contexts take a minute to return.
- A saving site offers about 690 kW, where 810 is firm.
