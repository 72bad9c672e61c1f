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

## What more seeds found

These are from seeds 1 and 2. The [results](../docs/results.md) are from others.

| Symptom | Cause | Change, and its gain by itself |
|---|---|---|
| Three requests were late in five runs of ten million, by 0.01 to 0.06 s | The two that we traced had just begun when a prompt of 16,000 or 25,000 tokens joined them. One of those had 2.5 bytes a token, under a reseller's key whose mean was 3.7. The other was a guest's, in the call's first second, and its key's text has another density at each site | A long prompt gets a stranger's allowance if it is a guest's, or if its kind's text varies. In tests built for each, 12 late became 0 and 14 became 2 |
| A site well within `limit_kw` pulled every lever in its first seconds, and downgraded most flexible work for half a minute | The forecast's deviation was 56 kW where it later is 9, and 6.8 of them were kept as margin | For 30 s only the mean counts. A resold fleet's receivers sent 1,551 requests away, and now none |
| After a partition of 3 s, a cut of 37 kW was held at 48 | The answers that came home passed for noise, which went from 1.2 kW to 3.8, and to 5 after the next partition. We first blamed the lever's easing | Forecasts go unchecked for 10 s after leases in use are lost. Noise stays at 1.3 |
| Receivers' long turns hit 2 to 10 points less often | Guests' first turns are cold: a quarter of them hit in the first minute. Keepers also followed the contexts that had gathered, so they took three minutes to grow | Keepers grow at once by the guests' share of turns. Over all receivers, at a tenth of the size, the fall went from 2.4 points to 0.3 when saving, and from 3.4 to 2.4 when ready |

We first doubled the allowance for every kind's long prompts. That seemed to cost `production` 1% of its cut at 10 s over four seeds, and a kind whose text is alike does not need it.
A kind with only 3% of very dense prompts still makes some late: it remembers 200 prompts, and forgets them. That is known issue T3.

## A long hold is not steady at a twentieth

The band there is 7.8 kW either way, which is six large instances, and every second must be in it.

| Cut, kW | Held for | Mean over the cut | Deviation of a second | Range | Seconds outside, all too deep |
|---|---|---|---|---|---|
| 87.5 | 3,570 s | 3.7 | 2.2 | -6.0 to +11.8 | 87 |
| 137.5 | 2,190 s | 2.6 | 1.8 | -6.3 to +11.2 | 17 |

The range is wider than the band, so no aim would do. Aiming lower would also lose the smaller cut's firmness: its least sample was 7.7 under, and 8.75 is allowed.
The errors last a second or two, which is too short to steer against ([steering](steering.md) tried). We left it, and [later](trimming-a-cut.md) found a lever that is fast enough.

## The rules in detail, as of 0.6.0

The same share of every kind of request leaves, chosen by a hash of its conversation, so all turns go to one site. Long conversations leave last, and come home last.
Any other prompt that this site could not read again within the recovery gap leaves only once all shorter ones do, and comes home first.

In a cut, the share of short prompts that leave follows the site's power five times a second, which halves its noise. While power is well over its target, every request with no cache here may leave.
