# The offer was too high just after traffic changed

**Found by** the study of upsets, run again on a tenth of Larkspur with the production mix. All figures are from simulated accelerators.

## Every key changes

**How it showed.** 8 to 14 s later the offer was over the firm cut in 10 of 28 runs, by up to 29%.

**Cause.** A new kind is placed by other kinds' past for 4 s, and then by its own shortest answers. So long answers reach instances that should be quick, and the forecast gives them their flow's old lengths.

**Fix.** The offer loses a quarter of the share of traffic whose kinds are younger than 14 s, as far as that share is over its usual one. The quarter is the worst loss on seeds 1 to 7.
On seeds 11 to 17, none of 28 offers was too high, from 8 to 17 s after the change.

**Test.** `TestTheOfferIsFirmJustAfterEveryKeyChanges`.

Seed 1 of `new-keys` asks for 90 kW where 67 are on offer, and takes 12 s. Every plan from the first closes all that it can, and 87 is the most that the answers already placed allow.

**Cost.** The offer is about 15% lower for those seconds. With no change it was the same to the kW on seven seeds.

## The rate rises

A small site took 20 s to learn a new rate, and now [takes about 3](C5-promise-after-quiet-spell.md). After a rise by half, 2 of 7 offers were too high at 2 s, and none at 5 or 10 s.
Smoothing also kept the offer over a falling forecast, which is [fixed](C6-false-offers-on-a-hundred-instances.md). On 300 instances whose plain chat doubled, 4 of 25 offers in the first 5 s had been too high, by 1.6% at most, and three of them only for that reason.
With the production mix and a rise by half, 2 of 40 still are, by 0.5%. Its bursts are as large as such a rise for a second or two, so no test of the counts can tell them apart sooner.

## A tenant's answers turn longer (open)

| Seconds after the busiest chat tenant's turn ten times longer | 2 | 5 | 10 | 20 | 40 |
|---|---|---|---|---|---|
| Offers that were too high, of 7 | 7 | 7 | 2 | 0 | 0 |
| Mean offer, kW | 106 | 102 | 26 | 22 | 44 |
| Mean firm cut, kW | 74 | 43 | 31 | 38 | 55 |

Until answers have outlasted their usual length, the reports are those of a site where nothing has changed, so no fix is possible for the first seconds. Finding the change sooner than 6 to 10 s would take fewer than four standard deviations as proof, and a false alarm costs three quarters of the offer.
A command at 5 s is promised up to 41% too much for 30 s on 1 of 7 seeds. At 40 s the promise is about a tenth high, since lengths past the oldest answer are a guess.

We then tried a CUSUM test of the likelihood that only a quarter of the expected answers end, in place of the fading sums. On five seeds it found the change 1.2 s sooner on average, and at 4 s at best.
But five runs with no change had 24 false alarms for 2, three of them of large, settled kinds. It was not kept. In the change's first 3 s the tenant's main kind had 41 ends for 53 expected, which is chance.

The check of 500 offers met it twice, on `predictions/longer-key` at a fifth of its size:

- On seed 111 the whole offer, 227 kW, was asked 4 s after the change, and 57 had come at 10 s. Status said `short` within 5 s. It promised 108 kW for 30 s, and 126 came.
- On seed 106 the whole offer, 220 kW, had been held for 42 s when the change came. From 17 s later the cut sagged for 12 s, to 187 kW, and status said `short`. No offer can foresee that.

**Test.** `TestTheOfferIsFirmJustAfterATenantsAnswersTurnLonger` is expected to fail.
