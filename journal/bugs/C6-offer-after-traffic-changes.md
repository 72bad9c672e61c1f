# The offer was too high just after traffic changed

**Found by** the study of upsets, run again on a tenth of Larkspur with the production mix. All figures are from simulated accelerators.

## Every key changes

**How it showed.** 8 to 14 s later the offer was over the firm cut in 10 of 28 runs, by up to 29%.

**Cause.** A new kind is placed by other kinds' past for 4 s, and then by its own shortest answers. So long answers reach instances that should be quick, and the forecast gives them their flow's old lengths.

**Fix.** The offer loses a quarter of the share of traffic whose kinds are younger than 14 s, as far as that share is over its usual one. The quarter is the worst loss on seeds 1 to 7.
On seeds 11 to 17, none of 28 offers was too high, from 8 to 17 s after the change.

**Test.** `TestTheOfferIsFirmJustAfterEveryKeyChanges`.

**Cost.** The offer is about 15% lower for those seconds. With no change it was the same to the kW on seven seeds.

## The rate rises

A small site took 20 s to learn a new rate, and now [takes about 3](C5-promise-after-quiet-spell.md). After a rise by half, 2 of 7 offers were too high at 2 s, and none at 5 or 10 s.

## A tenant's answers turn longer (open)

| Seconds after the busiest chat tenant's turn ten times longer | 2 | 5 | 10 | 20 | 40 |
|---|---|---|---|---|---|
| Offers that were too high, of 7 | 7 | 7 | 2 | 0 | 0 |
| Mean offer, kW | 106 | 102 | 26 | 22 | 44 |
| Mean firm cut, kW | 74 | 43 | 31 | 38 | 55 |

Until answers have outlasted their usual length, the reports are those of a site where nothing has changed, so no fix is possible for the first seconds. Finding the change sooner than 6 to 10 s would take fewer than four standard deviations as proof, and a false alarm costs three quarters of the offer.
A command at 5 s is promised up to 41% too much for 30 s on 1 of 7 seeds. At 40 s the promise is about a tenth high, since lengths past the oldest answer are a guess.

**Test.** `TestTheOfferIsFirmJustAfterATenantsAnswersTurnLonger` is expected to fail.
