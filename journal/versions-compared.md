# Releases compared

Each section times a release beside an earlier one, newest first. Accelerators are simulated.
0.3.0's comparison is in [measured](measured.md), and 0.7.0's in [the cost of its fixes](cost-of-the-fixes-of-0.7.md).

## The fleet of 0.8.0 against 0.7.0

0.7.0 is `bde3bdcb` and 0.8.0 is `4d4dd68d`. Five drills ran at once on an idle 32-core AMD EPYC virtual machine, each with `GOMAXPROCS=8` and `GOMEMLIMIT=20GiB`:

```sh
ebbgate drill FLEET.yaml --virtual --skip-backlog --seed N --out out
```

The traces are those of [the fleet's results](../docs/results.md#a-fleet), at a fifth of the size and 785 s long, so the last step is held for 60 s. Both versions replayed the same traces, and each used its own simulator and scorer.
0.7.0 ran only the ready sites, and went first. So the times rest on one round of each version, not on three in turn. Figures are the area's kW, times five.

| Version, sites, seed | Baseline | On offer | Enough for | Highest, of a limit | Worst receiver's hits, points | Goals missed | Wall, s | CPU, s | Peak GiB |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0, ready, 801 | 22,333 | 5,848 | 6,269 / 7,420 / 8,372 | 99.4% | -7.0 | None | 514 | 1,793 | 9.4 |
| 0.7.0, ready, 802 | 22,317 | 5,770 | 6,254 / 7,315 / 8,366 | 99.4% | -2.2 | None | 551 | 1,899 | 9.5 |
| 0.7.0, ready, 803 | 22,224 | 5,890 | 6,265 / 7,425 / 8,382 | 99.1% | -2.6 | None | 538 | 1,864 | 9.6 |
| 0.7.0, ready, 804 | 22,289 | 5,819 | 6,245 / 7,344 / 8,357 | 99.1% | -3.7 | None | 507 | 1,766 | 9.4 |
| 0.7.0, ready, 805 | 22,242 | 5,703 | 6,258 / 7,395 / 8,370 | 99.0% | -7.3 | None | 507 | 1,786 | 9.5 |
| 0.8.0, ready, 801 | 22,383 | 5,908 | 6,232 / 7,525 / 8,386 | 99.0% | -8.8 | None | 575 | 2,037 | 10.4 |
| 0.8.0, ready, 802 | 22,378 | 5,993 | 6,224 / 7,414 / 8,384 | 99.0% | -7.4 | Two called sites' hits; one fell 11.8 points | 614 | 2,161 | 10.4 |
| 0.8.0, ready, 803 | 22,331 | 6,213 | 6,241 / 7,472 / 8,386 | 98.9% | -6.3 | None | 568 | 2,023 | 10.5 |
| 0.8.0, ready, 804 | 22,370 | 5,914 | 6,228 / 7,441 / 8,372 | 98.9% | -8.7 | A called site's hits fell 10.1 | 562 | 2,001 | 10.3 |
| 0.8.0, ready, 805 | 22,323 | 5,815 | 6,248 / 7,471 / 8,392 | 99.0% | -8.2 | A called site's hits fell 10.1 | 564 | 2,018 | 10.3 |
| 0.8.0, saving, 801 | 18,221 | 2,058 | 2,347 / 3,648 / 4,556 | 87.9% | -9.0 | None | 615 | 2,181 | 10.0 |
| 0.8.0, saving, 802 | 18,286 | 2,047 | 2,338 / 3,627 / 4,569 | 89.6% | -7.0 | None | 608 | 2,159 | 10.1 |
| 0.8.0, saving, 803 | 18,158 | 1,996 | 2,368 / 3,589 / 4,528 | 85.9% | -5.3 | A site's third step, by 0.4% | 607 | 2,169 | 9.9 |
| 0.8.0, saving, 804 | 18,191 | 1,776 | 2,360 / 3,560 / 4,475 (missed) | 86.3% | -4.3 | The area's third step, by 0.6%, and the sites' | 610 | 2,166 | 9.8 |
| 0.8.0, saving, 805 | 18,133 | 1,888 | 2,375 / 3,590 / 4,508 | 87.6% | -8.9 | A site's third step, by 1.3% | 609 | 2,162 | 10.0 |
| 0.8.0, resold, 801 | 22,338 | 5,089 | 3,933 / 6,250 / 8,229 | 99.0% | -9.2 | None | 596 | 2,100 | 10.7 |
| 0.8.0, resold, 802 | 22,338 | 5,108 | 3,940 / 6,034 / 8,235 | 99.0% | -4.8 | A called site's hits fell 10.4 | 597 | 2,088 | 10.5 |
| 0.8.0, resold, 803 | 22,307 | 5,380 | 4,032 / 6,051 / 8,233 | 99.0% | -4.8 | None | 585 | 2,046 | 10.6 |
| 0.8.0, resold, 804 | 22,317 | 5,224 | 3,933 / 6,122 / 8,222 | 99.0% | -6.3 | None | 579 | 2,050 | 10.5 |
| 0.8.0, resold, 805 | 22,293 | 4,996 | 4,009 / 6,058 / 8,236 | 99.0% | -7.9 | None | 591 | 2,074 | 10.6 |

Each run had 8.6 to 8.8 million requests, and none broke a promise. None was late, lost, failed, doubled or out of place. One was refused, by 0.8.0 on the ready seed 804.
On ready sites 0.8.0 offers 2.8% more, and its second step is 1.1% deeper. These got worse, and no cause has been traced:

- **Cache hits fall further, on every seed.** The worst receiver loses 7.9 points on average, for 0.7.0's 4.6. A called site may lose 10 points, and one lost more in three ready runs of five. 0.7.0 never did.
- **Saving sites missed their third step on three seeds of five.** 0.7.0 met it on [five other seeds](cost-of-the-fixes-of-0.7.md#the-fleet), and was not run on these.
- The first step is 0.4% shallower, and the baseline is 0.3% higher.
- The drill takes 12% more CPU and 10% more memory. That counts the simulator too.

## Larkspur in 0.8.0 against 0.7.0

0.7.0 and `dda00b7a` alternated three times on a 32-core AMD EPYC virtual machine. It ran nothing else, but its host was contended: the CPUs waited 123 to 384 s in rounds of 109 s. Each round ran seven drills at once:

- Three of `larkspur-peak` at full size in virtual time, with an impossible cut of 4,000 kW at 60 s, for 45 s.
- Three of the production mix at a fifth of the size in virtual time, also with an impossible cut.
- One of `larkspur-peak` on real processes, with `--scale 0.1 --machines 20` on 18 cores. 120 kW is asked at 45 s, for 35 s.

Virtual drills took seeds 804 to 812 and real ones 801 to 803, in the order shown. Firm kW is `supported_kw`.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Plain chat, firm kW | 1,686, 1,638, 1,671, 1,716, 1,689, 1,666, 1,586, 1,640, 1,682: **mean 1,664** | 1,670, 1,629, 1,676, 1,653, 1,665, 1,650, 1,690, 1,697, 1,682: **mean 1,668** |
| CPU-seconds for a drill, by round | 52, 39, 48 | 63, 59, 62 |
| The production mix, firm kW | 245, 251, 243, 241, 239, 247, 245, 224, 240: **mean 242** | 240, 249, 247, 232, 243, 247, 243, 221, 237: **mean 240** |
| CPU-seconds for a drill, by round | 45, 33, 43 | 52, 49, 50 |
| Real processes: t90, s | 5.7, 5.6, 4.9 | 5.8, 5.4, 4.6 |
| On offer, kW | 142, 141, 150 | 143, 143, 153 |
| Flexible work moved | 0, 0, 0 | 1%, 0, 5% |
| The whole drill's CPU-seconds | 774, 819, 819 | 826, 844, 848 |

No run broke a promise, and nobody was late, refused or lost. The cuts are level, within the spread of the seeds.
**0.8.0 took more CPU in every round:** 3 to 7% on real processes, and 15 to 50% in virtual time. The contended host makes those sizes uncertain.

## 0.8.0 against the first version

0.0.1 (`584faa1`) and `dda00b7a` alternated three times on an idle 32-core AMD EPYC virtual machine, with the drills and seeds of the last section. Each used its own simulator and scorer.
The real drill ran only in the first round. 0.8.0's virtual drills gave the same kW as above, seed for seed.

| | 0.0.1 | 0.8.0 |
|---|---|---|
| The production mix, firm kW | 49, 53, 48, 44, 44, 48, 50, 51, 47: **mean 48** | **Mean 240** |
| Of those nine, runs with a dishonest status | 3 | 0 |
| CPU-seconds for a drill, by round | 10, 9, 10 | 40, 35, 35 |
| Plain chat, firm kW | 1,738, 1,721, 1,720, 1,731, 1,722, 1,743, 1,735, 1,755, 1,729: **mean 1,733** | **Mean 1,668** |
| CPU-seconds for a drill, by round | 13, 11, 11 | 53, 43, 42 |
| Real processes, seed 801: t90, s | 10.1, which is not firm | 5.5 |
| On offer, kW | 101 | 143 |
| Flexible work moved | 51% | 0 |
| The whole drill's CPU-seconds | 966 | 701 |

Nobody was late, refused or lost. On real tenants' traffic the firm cut is five times the first version's.
On plain chat in virtual time it is **3.7% less,** and less on every seed. A virtual drill takes about four times the CPU.

## 0.6.0 against the first version

0.0.1 (`584faa1`) and `31cb6826` alternated three times on an idle 32-core AMD EPYC. Each version's own simulator and scorer were used, which is a weaker comparison than one scorer for both.
The virtual drills ask for an impossible cut on seeds 301 to 309, and give `supported_kw`. The real one is Larkspur's peak at a tenth, as above, on 18 cores.

| | 0.0.1 | `31cb6826` |
|---|---|---|
| The production mix at 0.3 of the size, firm kW | 72 (66 to 77) | 373 (364 to 380) |
| Of those nine, runs that broke a promise | 2 | 0 |
| `larkspur-peak` at full size, firm kW | 1,731 (1,714 to 1,749) | 1,686 (1,637 to 1,760) |
| Real processes: t90 for 120 kW, s | 10.1, 10.5, 10.1 | 4.8, 5.7, 6.2 |
| Flexible work moved | 46%, 47%, 44% | 12%, 0, 0 |
| Large pool's median first token before the cut, ms | 86, 84, 87 | 129, 131, 140 |
| The whole drill's CPU-seconds | 1,247, 1,255, 1,226 | 1,116, 1,044, 1,124 |

Nobody was late or refused in any run. On real tenants' traffic the cut is five times the first version's.
On plain chat in virtual time it is **2.6% less**. The real drills of 0.0.1 ran with its defaults, and its latencies there are those of spreading.

## The relay of 0.6.0

0.5.0 and `993519e0` alternated three times on a 32-core virtual machine, both under the later `bench/relay`. Its host was contended: the CPUs waited 48 to 453 s in runs of 66 s. In three runs, of both versions, the router refused some streams as congested.

| CPU for a request, ms | 0.5.0 | `993519e0` |
|---|---|---|
| `stream`, 100 machines at 275 a second | 15.6, 17.2, 14.5 | 12.2, 15.8, 13.1 |
| nginx, in the same runs | 13.8, 13.9, 14.1 | 11.0, 13.8, 14.1 |
| `embeddings`, 8 machines at 500 | 3.06, 2.66, 2.64 | 2.25, 2.38, 1.97 |
| `short`, the same | 3.17, 3.00, 2.76 | 2.08, 2.03, 1.82 |

## The reference runs of 0.6.0

The fleet, the busy site and groups all changed the planner, and a lone site could have paid for that. So 0.5.0 (`1d313e1a`) and `7886e71a` alternated three times on an idle 32-core AMD EPYC, each time on five new seeds from 201.
Each drill is the whole of Larkspur in virtual time, with its cut raised to 4,000 kW. The figure is `supported_kw`. All 60 drills passed.

| | 0.5.0, mean and range | `7886e71a` |
|---|---|---|
| `larkspur-peak` | 1,679 (1,626 to 1,739) | 1,683 (1,649 to 1,739) |
| `production` | 1,234 (1,194 to 1,268) | 1,238 (1,201 to 1,269) |
| CPU-seconds for ten drills | 1,607, 1,665, 1,721 | 1,838, 1,590, 1,535 |

Nothing was lost, and a gain of 0.3% is within chance.

## 0.4.0 against 0.3.0 and the first version

Accelerators are simulated. These are real processes at a tenth of Larkspur, with 40 routers and 20 machines, on a fresh 32-core AMD EPYC virtual machine whose host had other tenants.
0.0.1 is `584faa1`, 0.3.0 is `cd7bb0c` and 0.4.0 is `5c9fe2e`. Old and new alternated on seeds 1 to 3, with no warm-up, and every run is here. Each drill had 16 cores, and the other workload ran on the rest.
0.4.0's scorer judged all the records. **In no run was a request lost, failed, doubled, misrouted, late or refused**, and each was steady, with an honest status.

### A real afternoon

This is the real day from 14:00, at clock scale 2, with 100 kW asked at 300 s and held for 60 s. We chose that hour because 0.3.0's offer is known to collapse in it, so it is not a typical one.
Both versions replayed one trace for each seed, of about 91,000 requests. Answers were shortened to end near 365 s, [as before](measured.md). 0.0.1 was not run on it.

| Version, seed | Offer, kW | t90, s | Cut at 10 s, kW | Mean from 30 s, kW | Flexible work moved | Large pool's ms a token before, p50 / p99 | CPU-seconds |
|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 40 | 31.2 | 46 | 100.9 | 92% | 22.6 / 67.7 | 1,392 |
| 0.4.0, 1 | 124 | 5.2 | 102 | 102.2 | 3% | 17.5 / 43.7 | 1,384 |
| 0.3.0, 2 | 42 | 21.0 | 62 | 102.7 | 58% | 23.0 / 67.0 | 1,403 |
| 0.4.0, 2 | 132 | 6.0 | 100 | 102.5 | 5% | 17.4 / 41.8 | 1,471 |
| 0.3.0, 3 | 53 | 19.7 | 49 | 103.9 | 38% | 23.2 / 75.3 | 1,438 |
| 0.4.0, 3 | 128 | 5.0 | 101 | 102.1 | 5% | 17.5 / 39.7 | 1,422 |

### Larkspur's peak

```sh
ebbgate drill bench/power/scenario.yaml --scale 0.1 --machines 20 --seed N --out out   # 0.0.1 with --policy spread
```

120 kW is asked at 60 s, for 40 s, of about 25,000 requests.

| Version, seed | Offer, kW | t90, s | Cut at 10 s, kW | Mean from 30 s, kW | Flexible work moved | Large pool's ms a token before, p50 / p99 | CPU-seconds |
|---|---|---|---|---|---|---|---|
| 0.0.1, 1 | 104 | 10.7 | 101 | 121.7 | 44% | 18.7 / 20.5 | 1,062 |
| 0.3.0, 1 | 162 | 4.5 | 121 | 124.0 | None | 20.1 / 27.3 | 694 |
| 0.4.0, 1 | 153 | 5.0 | 122 | 122.1 | None | 18.9 / 25.4 | 671 |
| 0.0.1, 2 | 103 | 9.5 | 113 | 121.4 | 46% | 18.6 / 20.4 | 1,083 |
| 0.3.0, 2 | 158 | 4.7 | 120 | 123.5 | None | 20.1 / 27.3 | 701 |
| 0.4.0, 2 | 152 | 5.3 | 122 | 122.1 | None | 18.8 / 25.9 | 688 |
| 0.0.1, 3 | 103 | 10.9 | 97 | 120.8 | 45% | 18.6 / 20.5 | 1,083 |
| 0.3.0, 3 | 160 | 4.9 | 121 | 122.9 | None | 20.1 / 28.4 | 699 |
| 0.4.0, 3 | 153 | 4.8 | 121 | 121.4 | None | 19.1 / 26.2 | 680 |

Here 0.4.0 is **worse than 0.3.0**: it offers 4 to 5% less, and reaches 90% half a second later on two seeds. Its tokens are 5 to 6% faster before the cut.

A rehearsal of seed 1, with 0.4.0 at `5aca9d4`, agreed. At the peak the three versions had t90s of 10.5, 4.3 and 5.5 s. In the afternoon 0.3.0 offered 41 kW and took 26.2 s, and 0.4.0 offered 122 and took 5.1.
