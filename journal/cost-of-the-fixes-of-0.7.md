# What the fixes of 0.7.0 cost

Each bug's file has its own cost. These are the whole, beside 0.6.0 (`30d37082`), on simulated accelerators.

## The relay path

`bench/relay --rounds 1` alternated three times between 0.6.0 and `54f64a98`, on an otherwise idle 32-core AMD EPYC. Figures are ms of CPU a request, in the order run.

| Traffic | Machines, requests a second | 0.6.0 | `54f64a98` |
|---|---|---|---|
| `stream` | 25, 69 | 11.7, 12.0, 13.4 | 12.8, 12.1, 13.1 |
| `short` | 8, 500 | 1.43, 1.36, 1.45 | 1.31, 1.17, 1.16 |
| `short+keyed` | 8, 500 | 1.67, 1.64, 1.60 | 1.86, 1.54, 2.02 |

A caller's key costs 14% more at the median, and 26% in the worst pair, though the ranges overlap. Streams are within 0.6.0's range. We do not know why `short` fell.

The same comparison at `70d84dae`, after most of the later fixes, did not repeat either difference:

| Traffic | 0.6.0 | `70d84dae` |
|---|---|---|
| `stream` | 11.6, 11.0, 11.1 | 11.3, 10.9, 11.4 |
| `short` | 1.26, 1.20, 1.20 | 1.23, 1.24, 1.25 |
| `short+keyed` | 1.55, 1.50, 1.58 | 1.50, 1.55, 1.55 |

At `0bd68316`, short requests cost 4 to 9% more at the median, and 21% in the worst pair. The ranges overlap.

| Traffic | 0.6.0 | `0bd68316` |
|---|---|---|
| `stream` | 10.8, 11.9, 12.2 | 10.5, 11.9, 12.1 |
| `short` | 1.15, 1.29, 1.23 | 1.23, 1.28, 1.49 |
| `short+keyed` | 1.44, 1.47, 1.72 | 1.61, 1.51, 1.84 |

Runs of 5 s do not reach the limit on a key's kept answers. Long prompts, and the extra tokenizing of each handover, were not measured.

## The planner

The two reference runs were drilled in virtual time at half size, with an impossible cut, on the unused seeds 8201 to 8203. `2c63699e` gave the same figures as 0.6.0 on every seed.

| | Both |
|---|---|
| `larkspur-peak`, `supported_kw` | 850, 861, 867 |
| `production`, `supported_kw` | 608, 605, 619 |
| `bench/goodput --virtual`, requests a second for each instance | 9.5 |

On seeds 31001 to 31003, `70d84dae` also matched 0.6.0's `supported_kw`: 856, 844 and 838, and 622, 624 and 588. Goodput was not measured again.

Those runs have no faults, waiting work or peers, so they show only that the fixes leave the plain case alone. They do not show [the cost of a salt for each key](names-at-an-engine.md). [Admission's fixes](admissions-guesses.md) and [the offers of small sites](bugs/X6305-offer-made-in-a-lull.md) have their own figures.

## The reference runs

These are at full size, with the cut raised to 4,000 kW, at `24cd3bee` on the unused seeds 81001 to 81015. All 30 drills passed. The figure is `supported_kw`, as a mean and a range.

| | 0.6.0, on [its own 15 seeds](versions-compared.md#the-reference-runs-of-060) | `24cd3bee` |
|---|---|---|
| `larkspur-peak` | 1,683 (1,649 to 1,739) | 1,696 (1,624 to 1,755) |
| `production` | 1,238 (1,201 to 1,269) | 1,226 (1,196 to 1,270) |

The production mix is 1% lower. The seeds differ, but admission's fixes cost about as much on equal seeds at a tenth of the size.

## The fleet

[The fleet's three results](../docs/results.md#a-fleet) were drilled again at `9d1cb30d`, with `--skip-backlog`, but on only one unused seed, 71. The manual gives the worst of five, so it keeps 0.6.0's figures. Every step was met, and no promise was broken.

| Sites | Baseline | On offer | Enough for | Highest, of a limit | Worst receiver's cache hits, points |
|---|---|---|---|---|---|
| Ready | 22,280 | 5,775 | 6,280 / 7,445 / 8,360 | 99.6% | -1.2 |
| Saving | 18,325 | 1,810 | 2,435 / 3,625 / 4,560 | 86.9% | -2.4 |
| Resold | 22,290 | 4,780 | 3,995 / 5,815 / 8,215 | 99.2% | -0.6 |

Each took 35 CPU-minutes and about 9 GB.
