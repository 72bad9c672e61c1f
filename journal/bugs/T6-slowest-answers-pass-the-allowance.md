# T6 (open): the slowest answers can pass `latency_allowance`

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `ebbgate lab check scenarios/workloads/chats.yaml --scale 0.03 --seeds 3` gives the large pool's p99 time a token as 1.50, 1.51 and 1.33 times spreading's. The allowance is 1.5.
Long answers are [just over theirs](../spending-the-allowances.md) in one production run in ten. Every answer keeps its target.

**Cause.** The planner aims a few percent under each allowance, which is less than one run's noise.

**Tried.** The planner aimed at less of the allowed tail (`tail`, in the commit "Try small changes for the open bugs of admission and the planner"). Seeds are from 91000.

| Share of the allowed tail | **98%** | 92% | 85% |
|---|---|---|---|
| Short chats' p99 over spreading's, on ten seeds | 1.40 to 1.59 | 1.10 to 1.43 | 1.15 to 1.44 |
| Their offer, kW | 33.9 | 31.5 | 31.2 |
| Resold traffic keeps its allowances, of five seeds | 2 | Not run | 5 |
| Its offer, kW | 80.7 | Not run | 77.5 |
| Firm kW of `production` at 0.1, on five seeds | 113.9 | Not run | 115.3 |
| Goodput, and refused at a rate of 10, on three seeds | 10, 563 | Not run | 10, 563 |

That ends the bug on every seed, for 4 to 8% of the offer where the tail binds. It changes the lanes of every site, and so every drill's draws. It does not ship until all of those have been measured again.

**Test.** `TestShortChatsKeepTheAllowanceForTheSlowestAnswers` (`lab/virtual`).
