# X4901: with no metrics, a second gate's work was not counted

- **Found by:** the check of upgrades and the operator's tools. [The first fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) caused it.
- **How it showed:** With no meter and no engine metrics, three gates of six were renamed with an overlap, and the old ones cordoned. Under a ceiling of 74.2 kW the simulated site drew 78.0, and status said `holding` at 68.9.
- **Cause:** Only one gate of the same engines is counted, and it sees the other's work only in their metrics.
- **Fix:** The planner adds the other gates' answers to the one that counts (`addWorkOf`). That work is known to count once, so none of it is doubted as foreign: with metrics, that doubt had taken a cut of 30 kW to 70 in the test.
- **Test:** `TestTheWorkOfEitherGateOfTheSameEnginesCountsOnce`. On real processes status now gives 68.3 kW for 68.0, under a ceiling of 72.2.
- **Cost:** None.
