# Golden runs

**The problem.** The planner and `attempt` were to be reshaped, and the only checks of the whole system were thresholds on seeds. Those take an hour of CPU, and pass a change that moves a cut by 1%.
Of 80 sampled bugs, a fix had made 7. A virtual drill replays to the byte, so a hash can show that a refactoring changes nothing.

| Choice | Options | Taken, and why |
|---|---|---|
| What to hash | The whole of `history.jsonl`; each kind of record | Each kind. A diff then shows whether only status changed, or placement too. The header is left out, since a new setting of the simulator would change every file |
| Where | One file; a file for each drill | A file each, so that two changes to different drills merge |
| What else to pin | Only hashes; the whole report | A few lines of the score. A hash cannot say whether a change is large, and the report is thousands of lines |
| Which drills | The shipped ones; our own | 28 shipped ones, and six short ones of our own |

The shipped fleets with faults did not finish in 25 s even at 0.004 of their size. The shipped production mix warms up for 420 s, and took 9 to 17 s.
Our own six have the same features and call the cut after 50 to 80 s.

All 34 take about 80 CPU-seconds. Runs with 5 and 32 threads gave the same files. They cover these shares of statements:

| `forecast` | `allocate` | `lease` | `planner` | `admit` | `place` | `metering` | `attempt` | `command` |
|---|---|---|---|---|---|---|---|---|
| 97% | 95% | 89% | 85% | 83% | 80% | 75% | 66% | 44% |

So they cannot vouch for `attempt` or `command` alone, whose own seeded tests cover the rest.

**Other processors.** Go fuses multiplications with additions on Arm, and `math.Exp` uses FMA on amd64 where there is one. One bit changes a whole drill. The test probes both,
and skips itself where they differ from the pinned machine's, except in CI, where it fails. We have not run it on Arm. A set of files for each kind of processor would need such a machine for every update.

**A wrong first try.** `faults/peak-with-faults` at 0.01 of its size has one router, and its fault kills that one. It pinned 3,913 refusals and little else, so it runs at 0.02.

**What the first files showed.** `separate-prefill` had four answers that ran twice with no fault of their own engine, in 3 CPU-seconds.
