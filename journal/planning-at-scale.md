# Planning for 50,000 instances

A plan took 60 to 100 ms at p99, against a goal of 50. We had guessed that the once-a-second outlook was the bulk, and meant to move it to another thread or run it on a sample.
Either would have changed decisions, or hidden work from the measurement.

A profile of a real leader said otherwise. The outlook was 13% of a plan. Over half was `pool.observe`, which only adds up a few numbers for each instance. It was waiting for memory:
a pool visits its instances in scattered order, they lay in the order of their machines, and each led to its own copy of a profile and to its last report. That was 400 ns an instance.

The figures are from single runs with 2,000 larger gates, on six cores of a busy machine. Its neighbours move them by several milliseconds.

| Each row adds to the last | Plan, mean (ms) | p99 bucket | Reports between plans (ms) | Both |
|---|---|---|---|---|
| Before | 39.8 | 100 | 14.1 | 53.9 |
| Instances in one array in the pool's order; like ones share a profile | 21.1 | 60 | 27.0 | 48.1 |
| Reports copied into a buffer for each machine; ages gathered once a plan, a byte each | 17.8 | 45 | 19.8 | 37.6 |
| All that a report touches in one cache line | 21.4 | 60 | 17.2 | 38.6 |

The first change made `observe` eleven times cheaper, but mostly moved the waiting: now a report's five instances were far apart. That is why the table has its last column.
The third cannot be told from noise in these runs; in the profile it took the waiting in `Gate` itself from 1.0 s to 0.4 s, and some of that came back in `learn`.
Last, forecasts read a ranked list of each instance's work, not the instances.

On a quiet machine, with all 10,000 gates, commits 93f30c4 and f1df313 ran in turn, three times each. The newer also has the mended [joining](feed.md).

| | 93f30c4 | f1df313 |
|---|---|---|
| Joined after (s) | never, 11.6, 37.2 (20 nodes at a time in each process) | 9.4, 10.0, 9.1 (nine tenths at once) |
| Plan, mean (ms) | 31.5, 36.6 | 13.1, 14.4, 14.6 |
| Plan, p99 bucket (ms) | 60, 100 | 30, 35, 35 |
| Reports between plans (ms a plan) | 19.1, 20.8 | 18.6, 18.6, 19.2 |
| Command on every node (s) | 0.14, **27.4** | 0.10, 0.10, 0.09 |
| Oldest plan with the leader paused (s) | 0.87, 0.90 | 0.79, **1.08**, 0.87 |

So the work fell, and none moved out of the measurement. No sum changed its order: virtual drills of `larkspur-peak`, `kill-machines` and `kill-leader` at scale 0.1 wrote the same files before and after, byte for byte.

Decoding reports is now the leader's largest cost, at a third of its time or more. It runs on other threads, so we left it.

One later run was stopped after 140 s, where the others took 115, and its output was lost. Its host had kept its processors waiting for 724 s in all, against 7 to 167 s
in the others. Six more runs on a quiet host all finished, and are the ones in [the docs](../docs/scaling.md).
