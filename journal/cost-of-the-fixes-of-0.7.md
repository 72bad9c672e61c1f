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

At `608fdf7e`, all three cost 7 to 8% more at the median, and 16% in the worst pair. Streams are now outside 0.6.0's range, mostly at the gates. We did not find which fix that is.

| Traffic | 0.6.0 | `608fdf7e` |
|---|---|---|
| `stream` | 11.5, 11.4, 10.8 | 12.2, 12.3, 12.5 |
| `short` | 1.25, 1.33, 1.28 | 1.31, 1.36, 1.38 |
| `short+keyed` | 1.58, 1.63, 1.51 | 1.81, 1.63, 1.71 |

At `d772aba5`, which has the release's code, the medians were level with 0.6.0's, and the worst pair was 8% over. No fix since had saved any work, so the 7 to 8% is at the edge of what three pairs can tell.

| Traffic | 0.6.0 | `d772aba5` |
|---|---|---|
| `stream` | 11.7, 11.8, 11.9 | 12.3, 10.9, 11.8 |
| `short` | 1.30, 1.43, 1.13 | 1.28, 1.29, 1.22 |
| `short+keyed` | 1.57, 1.50, 1.61 | 1.66, 1.57, 1.51 |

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

[The fleet's three results](../docs/results.md#a-fleet) were drilled again at `de656e44`, with `--skip-backlog`, on the unused seeds 72 to 76. Every step was met, no promise was broken, and nobody was late or refused.
Figures are kW at a fifth of the size, so the manual's are five times the worst of these. The last row of each kind is 0.6.0's worst of seeds 61 to 65.

| Sites | Seed | Baseline | On offer | Enough for | Highest, of a limit | Worst receiver's cache hits, points |
|---|---|---|---|---|---|---|
| Ready | 72 | 4457 | 1186 | 1250 / 1470 / 1673 | 99.3% | -1.9 |
| Ready | 73 | 4454 | 1192 | 1247 / 1464 / 1673 | 99.0% | -1.6 |
| Ready | 74 | 4458 | 1137 | 1254 / 1483 / 1673 | 99.5% | -2.6 |
| Ready | 75 | 4454 | 1173 | 1254 / 1485 / 1674 | 99.3% | -4.8 |
| Ready | 76 | 4457 | 1182 | 1247 / 1463 / 1672 | 99.0% | -3.9 |
| Ready | 0.6.0 | 4458 | 1147 | 1248 / 1474 / 1672 | 99.4% | -3.9 |
| Saving | 72 | 3637 | 361 | 481 / 710 / 912 | 87.4% | -3.3 |
| Saving | 73 | 3629 | 374 | 468 / 704 / 909 | 86.0% | -1.8 |
| Saving | 74 | 3630 | 341 | 485 / 719 / 909 | 87.8% | -4.0 |
| Saving | 75 | 3632 | 365 | 486 / 707 / 907 | 87.6% | -4.7 |
| Saving | 76 | 3633 | 388 | 485 / 711 / 910 | 86.0% | -3.1 |
| Saving | 0.6.0 | 3642 | 343 | 474 / 692 / 910 | 88.3% | -4.6 |
| Resold | 72 | 4460 | 991 | 795 / 1185 / 1643 | 99.3% | -1.9 |
| Resold | 73 | 4457 | 966 | 802 / 1144 / 1642 | 99.0% | -2.0 |
| Resold | 74 | 4457 | 971 | 796 / 1191 / 1643 | 99.2% | -2.6 |
| Resold | 75 | 4460 | 1001 | 802 / 1195 / 1643 | 99.2% | -2.6 |
| Resold | 76 | 4459 | 952 | 801 / 1181 / 1641 | 98.9% | -2.2 |
| Resold | 0.6.0 | 4456 | 925 | 788 / 1167 / 1641 | 99.1% | -4.2 |

Seed 71 also met every step, at `9d1cb30d`. Each drill took about 30 CPU-minutes and 9 GB.

## Goodput

`bench/goodput --run ebbgate` alternated three times between 0.6.0 and `de656e44`, on real processes on an otherwise idle 32-core AMD EPYC, with seeds from 91001. Nobody was late, and no answer broke. The figures are the share refused, on the worse of two seeds for the first three rows, and on one seed for the rest.

| Requests a second for each of 16 instances | 0.6.0, % | `de656e44`, % |
|---|---|---|
| 9 | 0, 0.01, 0 | 0, 0, 0 |
| 9.5 | 0.62, 0.48, 0.78 | 0.46, 0.25, 0.94 |
| 10 | 3.26, 3.16, 2.78 | 3.07, 3.05, 2.54 |
| 8, with an engine killed | 0.21, 0, 0.46 | 0.07, 0.18, 0.40 |
| 5, with no shared text | 0, 0, 0 | 0.05, 0.01, 0 |

Goodput is 9.5 for both. This load's conversations share their API key, so it does not show the cost of a salt for each key.

In virtual time, on seeds 91001 and 91002, pools of 5, 6 and 7 instances served 6.75, 7.25 and 8, against the hash's 8, 8.5 and at least 8.5. 0.6.0 also served 6.75 on 5.
