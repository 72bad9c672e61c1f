# What guests do to a receiver's cache hits

**Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md). The keepers that this entry speaks of were deleted in 0.8.0.

Figures are from virtual time on simulated accelerators. They are percent of the receivers' long turns.

## The problem

Hits should stay within 4 points of normal. They fell by 4.1 on a trace, 4.8 in `fleet`, 7.8 in a long hold, and 9 in a call of 95 s for the whole offer.
We suspected conversations that go to and fro between sites. So we logged every long turn, and gave each miss a cause from where its previous turn had run.

| Cause | `fleet/save` at a fifth: before | In its 475 s | `fleet/long-hold` at a twentieth: before | In 75 minutes |
|---|---|---|---|---|
| A conversation's first turn | 11.8 | 11.8 | 10.8 | 12.2 |
| Its first turn at this site | 0 | 2.2 | 0 | 0.5 |
| It has changed site again | 0 | 0.2 | 0 | 0.1 |
| Pushed out of its keeper, or turned away by it | 5.7 | 6.8 | 3.6 | 4.9 |
| Too old, or never on a keeper | 1.3 | 1.2 | 0.4 | 1.3 |

**Going to and fro is almost nothing.** We had designed a directory entry that records a conversation's site, and did not build it.

**Much of the worst receiver's fall is sampling.** A site at a twentieth has about 230 long turns before the call, so its "normal" is uncertain by 2.4 points. At a fifth it is 1.2, and the table gives the worst of 25 such figures.
One receiver's first turns, which no placement can hit, went from 8.5 to 11.9. So `lab check` now also compares hits with the same fleet uncalled, whenever it plays that. The old figure stays beside it.

**A host lost keepers.** Their number is bounded by their share of the pool's work, and guests' short requests lowered that share. In the hold, the called site lost 1.2% of turns at its keepers, and the receivers 4.9%. Guests' work no longer counts toward that bound.
In two holds of four hours they then lost 3.5 and 3.2%. The worst receiver's hits were 2.0 and 0.5 points under those of the same fleet uncalled.
Against the 210 s before the call they were 8.2 and 4.4 under: on the first seed only 8.4% of those turns were first ones, and 13.0% later.

**Each conversation that moves misses once.** In the fleet that is about 440 contexts at a fifth of the size. It is 12 points over a call's first 70 s, 4 over 250 s and 2.2 over 475 s.
So no call of under four minutes that moves them all can meet the goal. Moving them more slowly would, but they are a fifth of what a saving site cuts in 10 s, and a resold site would downgrade requests in their place. We kept the cut.

## Tried without a gain

At a site that saves, long prompts that fit in no lane overflow onto keepers.

| Change | Result |
|---|---|
| All overflow tries keepers last | No clear change in hits. More instances held a long answer at a cut's deadline, though another change to placement came in between the runs |
| Only long prompts pass them over | 3.0% lost at keepers for 3.4%, in 790 turns, which is within chance |

## The offer and the depth of a site that saves

These were measured on the same runs, at a fifth of the size, and led to no change.

A site offers about 134 kW on the worst trace, where 140 is the goal and about 168 would have been firm. The forecast of the cut at 10 s was 5 kW low on average over twelve calls, with a deviation of 4.5.
The offer keeps 2.5 deviations of 8.7 kW, of which the keepers' wander is the largest part. That margin grows only with the square root of a site's size, so a fifth of the size times five overstates it by about 60 kW a site.
Counting brief requests at the power of prefill, with a bias large enough for them, gained 1%. It also put the measured noise at its lower bound, so we dropped it.

`fleet/save` misses its third step by 2%. The work that may not leave keeps 44 instances busy there, and about 33 on the traces. With no room kept for bursts and long prompts, the cut was 6 kW deeper, which is that 2%.
But 16 closed instances were then awake with overflow that no forecast knew of, so the offer would have been false.
