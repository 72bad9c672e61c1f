# A day's bids from 48 short drills

## The problem

A bid for an hour has to hold for a call at any moment of it, against the baseline frozen at that moment, through whatever the traffic does next.
The direct way is a search for firm kW at each time of call, with drills as long as the hold. At a tenth of Larkspur one search step would
replay two hours, for each of hundreds of times of call. We did not build that.

## What a bid depends on

Two things, and each depends only on the traffic of the moment:

- how much can be shed in 10 s, which belongs to the time of the call;
- the least power at which the traffic can be served, which belongs to each moment of the hold.

One drill of an impossible cut gives both, and the baseline. The bid for a call is then the smaller of the first, and the baseline less the highest
of the second over the hold. So the drills need not be as long as the hold, and the hold can be changed without new physics.

## Which moments to drill

Drilling at fixed times can step over a peak. We drill each hour's quietest and busiest two minutes, by the accelerator time that their requests take,
and put the hour's other blocks on the line between them. The worst cases are drilled, and only the mild ones are guessed.

The margin is deliberate on three counts: a drill's cut counts only up to what the controller itself offered, the hold uses the busiest block where the score uses
the mean, and 5% comes off.

## Did it work?

Three bids called in unbroken two-hour drills, on another seed, were all firm ([docs/offer.md](../docs/offer.md#checked-against-long-drills)). A test does the same with a 50% step in
traffic during the hold, and checks that three times the bid is not firm.

We expected the hold to limit the bids on the morning's rise. It limited none: on the example day traffic swings from 109 to 251 requests a second, and the bid only from 131 to 154 kW, always
limited by speed. Most of what a cut saves is the cost of keeping instances awake, which a quiet hour pays as well as a busy one.
