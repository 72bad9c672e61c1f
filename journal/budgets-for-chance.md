# Budgets for misses that come by chance

All figures are from simulated accelerators in virtual time.

## The problem

Drills replay from a seed, but any change of timing deals all seeds again. Nine of the shipped scenarios' 576 runs missed a target by a little, and the test listed them by seed.
So a harmless change failed twice: where a miss had gone, and where one had come. Other tests used `knownbug.Sometimes`, which passes however bad the bug becomes.

| Option | Verdict |
|---|---|
| List the seeds | Fails on nearly every change to the planner |
| Allow exactly the measured count | That is the mean, so about every second change fails |
| **Allow the count that the measured rate passes once in 1,000 tries** | 18 for the 9. Twice the rate fails about half of the time, and three times nearly always |

The last is looser in count than the list was. So each miss now has a bound on its size, which a listed one lacked. Each kind has its own budget, and no scenario may miss on all six seeds.
A promise that is too high has a budget only on the two small sites that showed one. Late answers and false offers have none in the shipped scenarios.
A rate that rests on one miss is itself uncertain by several times, so false alarms will be commoner than 1 in 1,000.

## What more seeds showed

| Test | On few seeds | On many | Now |
|---|---|---|---|
| Affinity's cut, after two fixes to the gates' measure of speed | Three seeds fell by 5%, and failed | 60 new seeds: 59.9 kW with the fixes and 59.6 without, with a standard error of 0.7. Any three fail 3% of the time | 24 seeds, against bounds of 0.81 and 1.2 in place of 0.8 and 1.1 |
| A few agents lower a bid by over 30% | Had gone from seed 1 | None of 20; 19% give or take 3 | An ordinary test |
| Refusals beside room as an overload begins (X4796) | Had gone from seed 1 | 2 of 12, so `Sometimes` on that seed checked nothing | [Traced](bugs/X4796-overload-begins-with-needless-refusals.md) |
| The whole offer of 40 instances is not firm | Seed 603 | 7 of 83; 17 more had no offer | A budget |
| A quarter of the offer is not firm (X4792) | Seed 40 | 1 of 100 | A budget |

I first set affinity's bound at 0.83, from the new seeds' ratio of 0.90. The test's own seeds have 0.86, which left only two standard errors.
Later, seeds 1 to 64 gave 0.880, and the test's own 0.882, which is four standard errors over its bound. They also showed that one seed in 64 cuts less than the sticky rival, so that is now judged on pairs of seeds.
