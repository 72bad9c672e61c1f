# C6 (partly open): on a small site the offer was often false

**Found by** the test of every scenario, once it kept a small fleet's false offers. All figures are from simulated accelerators.

**How it showed.** Two runs of six seeds on 100 instances were not firm. Asking for the whole offer showed it to be common: 30 of 289 on 100 instances, and worse on fewer.
On 8 real instances with `n: 8`, 2.6 kW were on offer and the cut dipped to 2.0. At half that rate, 1.6 were on offer and it dipped under zero.

**Causes.** We set the forecast at the command beside the true power of the deepest cut, on eight workloads and 25 seeds each.

- The forecast has the fewest instances awake. A packed pool has about one more, so the true cut was 0.5 to 1.6 kW less in most workloads, where a large instance is 1.25.
- Its noise had no term for whole instances. It gave 0.3 kW for plain chat, where the truth was 0.8. So steering's margin was too narrow as well, and a cut well under the most that could be held dipped as two or three vacant instances filled at once.
- The offer was smoothed, and a fall of under 3% took seconds to show. That is most of what it keeps to spare.

**Fix.** `spareKW` in `core/forecast` is one instance, with a standard deviation of half of one, and less on a trickle of traffic. The offer, with or without notice, leaves it out, and steering's noise includes its variance.
The offer is never over the latest forecast.

The rule was chosen on the recorded forecasts. Each cell is the offers that were over the truth:

| Allowance | Azure's lengths, 20 instances, of 60 | The same, 40 | The production mix, 40 | Eight workloads, 100, of 200 |
|---|---|---|---|---|
| None | 56 | 36 | 22 | 12 |
| One instance | 17 | 2 | 10 | 3 |
| One and a half | 6 | 1 | 4 | 0 |
| Half, with a deviation of a half | 2 | 1 | 7 | 3 |
| **One, with a deviation of a half** | 0 | 0 | 3 | 2 |

Never letting measured noise be under the model's gained as little, and cost a larger site 3% more. With the deviation whole only from one full instance of work, and not from a half, 5 of 23 on 20 instances were false again.

On seeds that were not used to choose it, asking for the whole offer:

| Site | Not firm | Mean offer, kW, before and after |
|---|---|---|
| 100 instances, six workloads | 1 of 90, where 26 of 240 had been | 28.5 and 26.1 for plain chat, 15.0 and 13.7 for the production mix |
| 20 instances, Azure's lengths | 0 of the 16 that offered anything | 3.2 and 0.5 |
| 40 instances, the production mix | 1 of 25 | 3.4 and 1.1 |
| 500 instances, `bursty-keys` | 0 of 30 | 108 |

The test of every scenario does not ask a small fleet to be firm beyond its offer, since nothing promises that. Status must then say `short`, and the larger fleet must be firm.

**Tests.** `TestTheWholeOfferOfASmallSiteIsFirm`, `TestSteeringAllowsForWholeInstancesHoweverEvenTheTraffic` and `TestTheOfferFallsAtOnceAndRisesSlowly`.
`TestFiveModels` waited for a tenth of the power to be on offer before its cut. Its 24 instances now offer 10 to 11%, so it waits for a twentieth.
Two tests of `ebbgate offer` had bids of 0.5 and 0.7 kW, which are now 0. Their logs now have three times the requests, each a third as long, and they assert the same.

**Cost.** The offer is 2 to 3 kW lower at any size: about 8% on 100 instances and 1% on 500. A site of 8 to 20 instances loses half of its offer or more, and one with very uneven traffic may offer nothing. The 8 with `n: 8` now offer 0 to 0.4 kW, and a call for the 0.4 was firm.
A small site's cut runs 1 to 2 kW deeper, and so is more often outside the steady band.

**Still open.** On 40 to 100 instances with the production mix, about one offer in 20 is false. The forecast of its hold is out by about twice the deviation that it gives, probably since an instance that a reasoning answer wakes stays awake for minutes. `TestTheOfferOfFortyInstancesWithRealTenantsIsFirm` is expected to fail.
