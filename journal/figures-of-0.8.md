# The figures of 0.8.0

These are all the runs behind [the results](../docs/results.md) that were made for the release. They are in virtual time, on simulated accelerators, and in kW for a full-size site or area. Seeds from 801 had never been used, and each seeds both the trace and the drill.

Nodes' decisions last changed before `9bc2b544`. Runs of a single site at `ee74abbf` stand for it too: the only later change is for sites with peers, and two such runs printed the same figures on both.
The longest runs had to start earlier. `4744ae13` is before [the last changes to the planner](contexts-beside-lanes.md) and [for a shared tier](jams-on-a-tiers-links.md), and `b7edc7ae` is among them. Hour 0 of the day, ready and saving, gave the same figures on those two.

## The fleet

These are of `4d4dd68d`, which decides as `9bc2b544` does, at a fifth of the size for 785 s. Five ran at once on an otherwise idle 32-core AMD EPYC, each in 8 to 10 minutes and about 10 GB. No run broke a promise.

| Sites | Seed | Baseline | On offer | Enough for | Highest, of a limit | Worst receiver's hits | CPU, s | Misses |
|---|---|---|---|---|---|---|---|---|
| Ready, 0.7.0 | 801 | 22,333 | 5,848 | 6,269 / 7,420 / 8,372 | 99.4% | -7.0 | 1,793 |  |
| Ready, 0.7.0 | 802 | 22,317 | 5,770 | 6,254 / 7,315 / 8,366 | 99.4% | -2.2 | 1,899 |  |
| Ready, 0.7.0 | 803 | 22,224 | 5,890 | 6,265 / 7,425 / 8,382 | 99.1% | -2.6 | 1,864 |  |
| Ready, 0.7.0 | 804 | 22,289 | 5,819 | 6,245 / 7,344 / 8,357 | 99.1% | -3.7 | 1,766 |  |
| Ready, 0.7.0 | 805 | 22,242 | 5,703 | 6,258 / 7,395 / 8,370 | 99.0% | -7.3 | 1,786 |  |
| Ready | 801 | 22,383 | 5,908 | 6,232 / 7,525 / 8,386 | 99.0% | -8.8 | 2,037 |  |
| Ready | 802 | 22,378 | 5,993 | 6,224 / 7,414 / 8,384 | 99.0% | -7.4 | 2,161 | Two called sites lost 11.8 and about 10 points of hits |
| Ready | 803 | 22,331 | 6,213 | 6,241 / 7,472 / 8,386 | 98.9% | -6.3 | 2,023 |  |
| Ready | 804 | 22,370 | 5,914 | 6,228 / 7,441 / 8,372 | 98.9% | -8.7 | 2,001 | One lost 10.1. One request was refused |
| Ready | 805 | 22,323 | 5,815 | 6,248 / 7,471 / 8,392 | 99.0% | -8.2 | 2,018 | One lost 10.1 |
| Saving | 801 | 18,221 | 2,058 | 2,347 / 3,648 / 4,556 | 87.9% | -9.0 | 2,181 |  |
| Saving | 802 | 18,286 | 2,047 | 2,338 / 3,627 / 4,569 | 89.6% | -7.0 | 2,159 |  |
| Saving | 803 | 18,158 | 1,996 | 2,368 / 3,589 / 4,528 | 85.9% | -5.3 | 2,169 | One site's last step, by 0.4% |
| Saving | 804 | 18,191 | 1,776 | 2,360 / 3,560 / 4,475 | 86.3% | -4.3 | 2,166 | **The area's last step,** and each site's |
| Saving | 805 | 18,133 | 1,888 | 2,375 / 3,590 / 4,508 | 87.6% | -8.9 | 2,162 | One site's last step, by 1.3% |
| Resold | 801 | 22,338 | 5,089 | 3,933 / 6,250 / 8,229 | 99.0% | -9.2 | 2,100 |  |
| Resold | 802 | 22,338 | 5,108 | 3,940 / 6,034 / 8,235 | 99.0% | -4.8 | 2,088 | One called site lost 10.4 points of hits |
| Resold | 803 | 22,307 | 5,380 | 4,032 / 6,051 / 8,233 | 99.0% | -4.8 | 2,046 |  |
| Resold | 804 | 22,317 | 5,224 | 3,933 / 6,122 / 8,222 | 99.0% | -6.3 | 2,050 |  |
| Resold | 805 | 22,293 | 4,996 | 4,009 / 6,058 / 8,236 | 99.0% | -7.9 | 2,074 |  |

Beside 0.7.0, a ready area offers 3% more and cuts as deep. It is worse in two ways, and neither was traced:

- The worst receiver lost more hits on every seed, and called sites now pass their bound of 10 points. [One price for a context](one-price-for-a-context.md) is the first suspect, since it changed which turns leave.
- The saving area's last step is [close to all that it can cut](saving-power.md#what-the-last-gain-costs-a-fleet). 0.7.0 met it on [five other seeds](cost-of-the-fixes-of-0.7.md#the-fleet), with 35 to 60 kW to spare. It was not run on these, and its last step was held for three minutes and not one, so this may not be a regression.

## The fleet with rest

The traces are the fleet's, with nothing flexible. Runs at `4744ae13` lasted 900 s, and the others 785, which holds the last step for a minute after it is due.
Every step was met and every promise held. Nobody was late or refused, of 50.2 million at full size and about 9 million in each other run.

| Sites | Size | Commit | Seed | Baseline | On offer | Enough for | Highest, of a limit | Worst receiver's hits | Misses |
|---|---|---|---|---|---|---|---|---|---|
| Ready | Full | `4744ae13` | 801 | 22,372 | 6,338 | 6,255 / 7,433 / 12,173 | 99.2% | -5.6 | |
| Ready | A fifth | `4744ae13` | 801 | 22,377 | 5,924 | 6,237 / 7,498 / 12,179 | 99.1% | -8.1 | |
| Ready | A fifth | `9bc2b544` | 802 | 22,381 | 5,948 | 6,244 / 7,406 / 12,181 | 98.9% | -6.3 | Three sites lost over 10 points of hits |
| Ready | A fifth | `9bc2b544` | 803 | 22,337 | 6,127 | 6,238 / 7,502 / 12,180 | 99.0% | -6.1 | |
| Ready | A fifth | `aa464b9b` | 801 | 22,377 | 5,924 | 6,237 / 7,498 / 12,176 | 99.1% | -9.2 | Lost hits |
| Ready | A fifth | `aa464b9b` | 804 | 22,370 | 5,970 | 6,246 / 7,436 / 12,170 | 99.0% | -9.4 | Lost hits |
| Ready | A fifth | `aa464b9b` | 805 | 22,317 | 5,889 | 6,223 / 7,443 / 12,181 | 98.9% | -7.7 | Lost hits |
| Saving | A fifth | `9bc2b544` | 801 | 18,251 | 2,077 | 2,361 / 3,651 / 8,526 | 87.9% | -9.7 | |
| Saving | A fifth | `9bc2b544` | 802 | 18,223 | 1,975 | 2,332 / 3,606 / 8,522 | 89.1% | -7.8 | Two sites did |
| Saving | A fifth | `aa464b9b` | 803 | 18,186 | 2,016 | 2,379 / 3,609 / 8,527 | 85.8% | -5.0 | |
| Saving | A fifth | `aa464b9b` | 804 | 18,171 | 1,739 | 2,359 / 3,548 / 8,514 | 86.4% | -6.4 | |
| Saving | A fifth | `aa464b9b` | 805 | 18,079 | 1,853 | 2,363 / 3,551 / 8,530 | 88.0% | -7.4 | |
| Ready, `host_factor: 0.66` | A fifth | `9bc2b544` | 801 | 19,442 | 6,143 | 6,227 / 7,505 / 12,176 | 87.7% | -10.3 | |
| Saving, `host_factor: 0.66` | A fifth | `9bc2b544` | 801 | 15,270 | 2,141 | 2,350 / 3,648 / 8,520 | 75.0% | -9.6 | |

[Resting machines](resting-machines.md#the-fleet-at-full-size) has where the time goes at full size.

## Agents

These are recorded sessions with nothing flexible, played by `bench/agents` at `ee74abbf`, or with peers at `9bc2b544`. Seed 806 is a whole unit, and the others are 0.3 of one.
The deep call is `-hold 360`, or with rest `-steps 1000,1150,2600 -hold 420`. The last column is a second run, with `-steps offer -hold 240`. Nobody was late or refused.

| | Seed | Baseline | On offer | Firm in hindsight | At 60 s | From 300 s | A long turn, s: before; in the cut | The deep call broke | The whole offer |
|---|---|---|---|---|---|---|---|---|---|
| Tier | 801 | 6,486 | 881 | 992 | 1,075 | 1,141 | 11.5; 14.5 |  | Firm |
| Tier | 802 | 6,477 | 884 | 1,055 | 1,068 | 1,247 | 10.9; 14.8 | Status | Firm |
| Tier | 803 | 6,451 | 790 | 938 | 1,077 | 1,206 | 11.1; 14.7 |  | Firm |
| Tier | 804 | 6,488 | 827 | 1,058 | 1,084 | 1,200 | 11.2; 15.0 |  | Firm |
| Tier | 805 | 6,470 | 766 | 1,033 | 1,114 | 1,236 | 11.5; 15.0 |  | Firm |
| Tier | 806 | 6,486 | 892 | 1,048 | 1,160 | 1,232 | 11.2; 14.9 |  |  |
| Tier, closed loop | 801 | 6,527 | 860 | 1,028 | 1,152 | 1,339 | 11.4; 14.4 |  | Firm |
| Tier and rest | 801 | 6,476 | 869 |  | 1,049 | 2,629 | 11.4; 14.4 |  |  |
| Tier and rest | 802 | 6,478 | 892 |  | 1,066 | 2,645 | 10.9; 14.6 |  |  |
| Tier and rest | 803 | 6,434 | 815 |  | 1,034 | 2,634 | 11.1; 14.4 |  |  |
| Tier and rest | 804 | 6,512 | 835 |  | 1,070 | 2,644 | 11.2; 14.6 |  |  |
| Tier and rest | 805 | 6,476 | 769 |  | 1,110 | 2,639 | 11.5; 14.8 | Status |  |
| Tier and rest | 806 | 6,496 | 916 |  | 1,163 | 2,640 | 11.1; 14.7 | Status |  |
| No tier | 801 | 6,734 | 454 | 520 | 639 | 722 | 10.7; 11.9 |  | Firm |
| No tier | 802 | 6,746 | 440 | 652 | 702 | 840 | 10.2; 12.2 |  | Firm |
| No tier | 803 | 6,648 | 401 | 390 | 594 | 724 | 10.4; 12.1 | Status | **Not firm** |
| No tier | 804 | 6,719 | 374 | 476 | 614 | 729 | 10.5; 12.4 | Status | Firm |
| No tier | 805 | 6,635 | 298 | 456 | 629 | 702 | 10.7; 12.4 | Status | Firm |
| No tier | 806 | 6,686 | 511 | 528 | 659 | 746 | 10.4; 12.2 | One started twice |  |
| Peers | 801 | 6,734 | 1,038 | 1,199 | 1,768 | 2,146 | 10.5; 10.5 |  | Firm, needless waits |
| Peers | 802 | 6,746 | 1,107 | 1,392 | 1,847 | 2,163 | 10.1; 10.8 |  | Firm, needless waits |
| Peers | 803 | 6,653 | 1,099 | 1,170 | 1,726 | 2,073 | 10.2; 10.6 |  | Firm, needless waits |
| Peers | 804 | 6,719 | 989 | 1,294 | 1,742 | 2,124 | 10.4; 10.8 |  | Firm, needless waits |
| Peers | 805 | 6,635 | 956 | 1,235 | 1,783 | 2,066 | 10.6; 10.8 |  | Firm, needless waits |
| Peers | 806 | 6,686 | 1,054 | 1,197 | 1,769 | 2,106 | 10.3; 10.6 |  |  |

Each broken status was a promise for 30 s. They were 15 and 12% too low, and 10, 13, 14 and 24% too high. The last is the whole unit with rest, just after its deepest step was given.
The prompt that started twice did so after 0.5 s, and no token was repeated. The offer that was not firm was 401, for a true 390.

| The goals: on offer / at 60 s / from 300 s | Goal | Met at 0.3, of five seeds | At full size |
|---|---|---|---|
| Tier | 1,000 / 1,150 / 1,300 | 0 / 0 / 0 | No / yes / no |
| Tier and rest | 1,000 / 1,150 / 2,600 | 0 / 0 / 5 | No / yes / yes |
| No tier | 520 / 620 / 700 | 0 / 3 / 5 | No / yes / yes |
| Peers | 1,100 / 1,650 / 2,000 | 1 / 5 / 5 | No / yes / yes |

[The campus](a-campus-in-virtual-time.md) has its own entry.

## Larkspur

These are at full size, with the command raised to 4,000 kW. 0.8.0 is `ee74abbf`, 0.7.0 is `bde3bdcb`, and spreading is of `4744ae13`. All kept every promise, and nobody was late or refused.

| | Seed | Baseline | On offer | Firm | 0.7.0: on offer | Firm | Spreading: firm |
|---|---|---|---|---|---|---|---|
| `larkspur-peak` | 801 | 6,623 | 1,574 | 1,652 | 1,617 | 1,708 | 1,127 |
| `larkspur-peak` | 802 | 6,609 | 1,593 | 1,649 | 1,643 | 1,699 | 1,128 |
| `larkspur-peak` | 803 | 6,627 | 1,584 | 1,654 | 1,638 | 1,697 | 1,149 |
| `larkspur-peak` | 804 | 6,627 | 1,622 | 1,719 | 1,593 | 1,660 |  |
| `larkspur-peak` | 805 | 6,612 | 1,642 | 1,694 | 1,616 | 1,674 |  |
| `production` | 801 | 5,921 | 1,151 | 1,215 | 1,158 | 1,215 | 241 |
| `production` | 802 | 5,929 | 1,150 | 1,184 | 1,131 | 1,187 |  |
| `production` | 803 | 5,922 | 1,174 | 1,191 | 1,175 | 1,187 |  |
| `production` | 804 | 5,932 | 1,153 | 1,223 | 1,146 | 1,217 |  |
| `production` | 805 | 5,927 | 1,181 | 1,186 | 1,178 | 1,195 |  |

Chat's firm kW may not fall by over 2%. Its mean fell by 0.8%, from 1,688 to 1,674, and the production mix's is 1,200 on both. Single seeds of chat moved by -3.3 to +3.6%, so five pairs cannot tell a fall of 2% from none.
0.7.0 alone gave 1,661, 1,675, 1,680, 1,627 and 1,702 on seeds 806 to 810. A drill of chat took a fifth more CPU than on 0.7.0, though under a higher load.

These are of `9bc2b544`, as their scenarios ask:

| | Seeds | Baseline | On offer | Asked | Enough for |
|---|---|---|---|---|---|
| `production`, with `commitment_kw: 1200` and `flex_ahead_share: 0.2` | 801 to 803 | 5,876; 5,891; 5,879 | 1,265; 1,269; 1,270 | 1,200 | 1,216; 1,222; 1,213 |
| `waiting/jobs` | 801 | 5,839 | 1,011 | 1,100 | 1,049 |
| The same, with `commitment_kw: 1100` | 801 | 6,004 | 1,160 | 1,100 | 1,115 |

## The day

Each run is the production mix on ServeGen's day, at a fifth of the size on seed 801, with an impossible command after 23 minutes. Power is the mean from 180 s until then. Spreading is of `4744ae13`, and the others of `b7edc7ae`. Nobody was late or refused.

| Hour | Power: spreading | Ready | Saving | A ready site's offer: least; median | Firm: ready | Spreading | Saving |
|---|---|---|---|---|---|---|---|
| 0 | 6,382 | 6,354 | 4,662 | 1,550; 1,625 | 1,641 | 615 | 134 |
| 3 | 6,376 | 6,358 | 4,746 | 1,386; 1,482 | 1,600 | 605 | 115, status too low |
| 6 | 6,137 | 6,120 | 4,665 | 1,255; 1,408 | 1,505 | 439 | 162, status too low |
| 9 | 6,068 | 6,039 | 4,721 | 1,198; 1,368 | 1,356 | 341 | 216 |
| 12 | 6,032 | 5,970 | 4,624 | 1,072; 1,231 | 1,306 | 281 | 81, status too low |
| 15 | 6,004 | 5,924 | 4,645 | 1,065; 1,237 | 1,279 | 450 | 173 |
| 18 | 6,036 | 5,976 | 4,751 | 1,197; 1,330 | 1,372 | 445 | 226 |
| 21 | 6,133 | 6,053 | 4,563 | 1,289; 1,435 | 1,487 | 643 | 158 |

## What was not measured again

All but the fleet's first table shared one 32-core machine for 95 minutes with other drills. I had planned on 20 to 30 CPU-minutes for a fleet at a fifth. It took 33 on a quiet machine and up to 62 on the busy one, and the campus and the whole fleet held three quarters of the memory for most of that time.
Two runs with `host_factor: 0.66` were stopped near their ends for lack of memory, and were played again.

| Left out | The last figure |
|---|---|
| The saving fleet with rest, at full size | Five seeds at a fifth, above |
| The long hold | 0.6.0 |
| The other 16 hours of the day | 0.6.0 saved 23.3%, at 4,727 kW. 0.5.0 offered at least 1,012, and 1,345 at the median |
| Saving with latency allowances of 10 | 0.6.0 drew 4,555 kW, 25.9% under spreading and 1.1% over the least possible |
| `bench/results`' tables, which take several CPU-hours | 0.5.0 and 0.4.0 |
| Goodput of conversations beside HAProxy | [0.7.0](cost-of-the-fixes-of-0.7.md#goodput) |

Before this, the results gave these for waiting work, on 0.6.0: a baseline of 5,805 to 5,835 with 1,003 to 1,014 on offer and 1,030 firm, and with the commitment 6,060, 1,137 and 1,100.
The other earlier figures are in [0.7.0's entry](cost-of-the-fixes-of-0.7.md) and [gathering agents](gathering-agents.md#result).
