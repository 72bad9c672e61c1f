# X5004: an upgrade let older load bear out a false baseline

- **Found by:** the check of the fixes to baselines. [A fix for X2502](X2502-true-baseline-stays-disputed.md) caused it.
- **How it showed:** A controller of `cdc7b38` was upgraded during a cut with a disputed baseline. Status said `holding` at 11.5 kW, for a simulated 3.6.
- **Cause:** That fix trusted a command's first 10 s of readings. The earlier build's memory had no count of them, so they began again.
- **Fix and cost:** It is undone, [as for X5005](X5005-later-load-bears-out-a-false-baseline.md).
- **Test:** X5005's. The count has gone, so this has none of its own. The check's script now passes on real processes.
