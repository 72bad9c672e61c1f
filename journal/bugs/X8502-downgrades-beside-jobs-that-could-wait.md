# X8502 (open): a cut downgrades flexible work though jobs could wait

**Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. All figures are from simulated accelerators.

**How it shows.** Up to 3% of flexible work goes to the small model, in nine runs of ten.

**Cause.** In the run that was traced, the planner asked for no downgrade. In a cut, a router sends flexible overflow to the cheaper pool before it wakes an instance (`sparesWake`), which keeps the cut through a burst.
Our first guess was that the planner counted a margin twice. Taking that margin out changed no figure.

**Tried,** on ten seeds from 91000, with a cut of 45 kW. The burst is 300 flexible requests in one second. Every rule offers 82 kW, and nobody is late or refused. The code is in the commit "Try small changes for the open bugs of admission and the planner".

| While jobs still start | Runs with a downgrade | Mean share | With the burst: firm | Its least second, kW |
|---|---|---|---|---|
| **Overflow goes to the cheaper pool** | 9 | 1.0% | 9 | 44 |
| It wakes an instance (`jobsfirst`) | 0 | 0 | 1 | 35 |
| It does so twice a second at each router (`few=2`) | 4 | 0.4% | 8 | 44 |

The first trial gives up a firm cut, which ranks higher. The second ends only part of the bug. Neither was kept.

**Test.** `TestJobsWaitBeforeAnythingIsDowngradedAndCauseNoRebound` is expected to fail.
