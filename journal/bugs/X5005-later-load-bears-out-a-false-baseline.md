# X5005 and X5004: later load bore out a false baseline

- **Found by:** the check of the fixes to baselines. [A fix for X2502](X2502-true-baseline-stays-disputed.md) caused them.
- **How it showed:** The meter came back 9 s before a cut whose given baseline was 14 kW too high, and 9 kW came on a second after it. Status said `holding` at 12.0 kW, while the simulated site's power was down by 3.3.
  In X5004 an upgrade during such a cut did the same with older load: 11.5 for 3.6.
- **Cause:** A rise in a command's first 10 s of readings was taken to have been in the baseline. An earlier build's memory lacked that count, so the 10 s began again.
- **Fix:** That change is undone, so a dispute stands and every rise is made up for.
- **Test:** `TestLoadThatComesOnAfterADisputedCommandIsMadeUpFor`.
- **Cost:** That bug is open again.
