# The speed of the virtual drill, and of a plan

With the shipped state machines, KV-aware admission and a planner that knows kinds of request, full-size `larkspur-peak` cost 1.7 times the CPU that it did in 0.2.0.
Nobody had timed a plan at ten times Larkspur since the planner was rewritten, and its p99 had gone to 107 ms against a goal of 50.

**The plan is back within its goal, though only just on a busy machine. The drill is not: it costs 1.23 to 1.34 times as much as 0.2.0's.**

All figures are CPU time on a 32-core machine with a load average of 40 to 150, with simulated accelerators. The work is bound by memory, so the neighbours
moved it by a factor of two: 0.2.0's drill took from 26 to 51 s. Only runs made at the same time can be compared, and each figure is one run.

## The drill

| Each row adds to the last | CPU-seconds | 0.2.0, at the same time | Ratio |
|---|---|---|---|
| Before | 60.3, and later 87.4 | 36.0, 49.6 | 1.67, 1.76 |
| Lanes read from the plan's roles and kept as positions; drains, ranks and records reuse their memory; the engine's heap holds its steps | 38.3 | 25.9 | 1.48 |
| Reports are written into one buffer; only a ticket's busy cache lines are prefetched | 33.1 | 25.9 | 1.28 |
| (Gates' sweeps, a change of the model, came here) | 58.8 | 45.0 | 1.31 |
| A sweep's last tokens are one appointment, and prefetched; holds are reused | 57.4 | 45.0 | 1.28 |
| Requests are reused; an account's kinds are a list, not a map | 60.9, 63.0 | 49.6, 50.7 | 1.23, 1.24 |
| Not kept: `GOGC=400` | 62.7 | 50.7 | 1.24 |
| Not kept: profile-guided optimisation | 62.9 | 50.7 | 1.24 |
| The last measurement, a quarter of an hour of other changes later | 69.1 | 51.8 | 1.34 |

`production` went from 183 to 146 s, in runs side by side. Each step gave the same history as the one before, to the byte: at full size for the reports and
the sweeps, and at a tenth or less for the others.

We guessed that hashing in `Predict` would matter. It did not show in the profile. Garbage did: 6.4 GB a run, 2.4 GB once reports were reused. After that the collector's
setting gained nothing that we could measure, nor did better code from the compiler.

What is left is spread thin. Beside a profile of 0.2.0, reports cost 3.3 s more (of 36), offers 1.7 s, the ends of answers about 1.4 s and plans 0.9 s.
A ticket is 272 bytes and an account 976, and the drill visits each five times a simulated second. We did not try splitting a ticket into a busy and a quiet part.

## A plan for 50,000 instances

The benchmark on real processes needs half the machine and measures by the clock. So `bench/controller --virtual` gives a second planner ten copies of every report in a
virtual drill, and times its thread. Those are the shipped gate's reports, on any traffic. That planner steers nothing, and signing and sending are left out.

| `larkspur-peak`, ms | Mean | p99 | Slowest | Reports between plans |
|---|---|---|---|---|
| Before | 28.5 | 107 | 121 | 15.8 |
| Forecast from a sample; a length's bin from its float's bits | 10.9 | 27.7 | 37.9 | 11.4 |
| The same later, on a busier machine | 20.6 | 48.7 | 56.9 | 21.8 |

Half of planning was the forecast of how instances drain: every instance, at twelve horizons, each second. In a pool of over 4,096 instances one now stands for its
neighbours in rank, which are much alike. [Earlier](planning-at-scale.md) we had refused to sample, when the forecast was 13% of a plan. It changes decisions only in pools larger than Larkspur's.
With it `larkspur-tenfold` reached 12,000 kW in 4.8 s, firm and steady, with nobody late or refused.

| After, in the quieter and the busier run | p99, ms | A report | The planner's heap | Handover | Routers' table |
|---|---|---|---|---|---|
| `larkspur-peak` | 28, 49 | 363 B | 17 MB | 96 KB | 35 kinds, 2 KB |
| `production` | 18, 38 | 266 B | 16 MB | 311 KB | 488 kinds, 39 KB |
| `predictions/many-keys` | 20, 44 | 267 B | 17 MB | 443 KB | 1,024 kinds, 82 KB |

Our first figures for the production mix (p99 60 and 69 ms, before the change) were too kind: the drill went on for minutes after the last arrival, and those idle plans were counted.

## Every scenario in CI

On a fiftieth of Larkspur a drill's cost is the planner's fixed cost: `offer/day` is 432,000 plans. Half of that went on summing a tier's prompts again for every flow and every step of a search for
one quantile. Summing them once, and adding loads in place, took 3,000 s of that day from 3.8 to 2.2 CPU-seconds, with the same results.

| The `virtual` package's tests, in separate runs | CPU-seconds |
|---|---|
| Every scenario at about a fiftieth, before | 501 |
| The same after, with `GOGC=400` | 199 |
| Those with a command at a tenth | 540, on a much busier machine |
| Chosen: a fiftieth, and a tenth too where a cut is short at its deadline | 450, likewise |

A fiftieth alone will not do. When a cut is short, status must be right to 10%, and there that is less than one instance: up to four scenarios failed on it, different ones from commit to commit.

On two cores the tests on real processes mostly wait, but must not be starved. So `.ci/run` gives the drills only the CPU that those leave. With every scenario it
took 9 min 14 s and 957 CPU-seconds, on two cores that other work was also using. Without that one test it took 5 min 39 s.
`predictions/longer-key` needs its full size for the same reason as above, which adds 98 CPU-seconds.

## Against 0.3.0

With the rebuilt planner, keys' registrars and loss detection, `larkspur-peak` at a fifth took 1.18 times 0.3.0's CPU on a quiet machine, and 1.16 to 1.32 on a busy one. The goal was 1.

**On a busy machine it is now about even at a fifth, and still over at full size.** Each pair ran side by side, at a load average of 40 to 80.

| `larkspur-peak` | Times 0.3.0's CPU |
|---|---|
| At a fifth, ten pairs | 0.92 to 1.16; the median is 1.00 |
| Full size, two pairs | 1.06 and 1.08 |

We have no final figure from a quiet machine, where it is probably higher: one pair in a quiet moment, before the last two changes, gave 1.16.

No function had over 4% of the time, and most of the hottest instructions were loads that miss the cache. So each gain is small. They are read from profiles and a few pairs of runs, and each left the histories the same to the byte.

| Change | Gain |
|---|---|
| `GOGC=200`. At 300, faulting in the larger heap cost what it saved. 0.3.0 would gain as much | 6% |
| Engines' and ordinary requests' lines are written without reflection. An engine's went from 975 to 166 ns | 4% |
| Sums in the drain and the coming load are made in place | 2% |
| Prefetching of engines and of an answer's bursts | 1.5% |
| Routers share one table of the gates that register keys | About 1% |
| Not kept: profile-guided optimisation, huge pages for the heap, one locked thread, fewer threads | None that we could measure |
| Not kept: sorting instances into lanes through a table, with no branches | It took twice as long |

What is left over 0.3.0 is the forecast at 15 horizons, the registrars' votes, each router's record of lossy gates, and more bursts on instances that are packed tighter.
