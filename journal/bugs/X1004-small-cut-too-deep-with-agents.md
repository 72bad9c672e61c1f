# X1004: under clumped traffic a small cut was too deep

**Found by** `TestASmallCutIsNotTooDeepSoonAfterManyAgentsStart`, in CI. C6's first fix caused it. All figures are from simulated accelerators.

**How it showed.** A minute after 100 agents started on a tenth of Larkspur, a cut of 18 kW was held at 47. It was firm, and status was honest.

**Cause.** The forecast's noise was scaled up when prefill came in clumps. Agents' long prompts look as clumped as bursts from new keys, but wake far fewer instances.
Scaling only some terms of the noise traded one fault for the other: from 1 too deep of 8 with 2 false offers of 30, to 5 with none.

**Fix.** Clumps count only where both the count of requests and their prefill are uneven. Each figure is a second's standard deviation over that of independent arrivals:

| Traffic | Prefill | Requests |
|---|---|---|
| Larkspur's peak | 1.0 to 1.3 | 0.9 to 1.3 |
| Agents that have just started | 1.8 to 3.5 | 1.2 to 1.3 |
| The production mix | 1.0 to 1.6 | 1.7 to 3.2 |
| `bursty-keys` | 3.8 to 5.4 | 5.2 to 7.8 |

Counts alone would have deepened the production mix's cuts. What is then allowed for is in [C6's file](C6-burst-wakes-an-instance-a-request.md).

**Tests.** The same test, and `TestOnlyClumpsOfBothRequestsAndPrefillLowerTheOffer`.

**Cost.** One more count for each class in the planner's memory.
