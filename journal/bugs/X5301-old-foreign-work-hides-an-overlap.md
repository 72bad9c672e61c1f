# X5301: foreign work from before a meter's outage hides a later overlap of gates

[Fixed in 0.6.0](../accelerator-ids.md). The rest is as it stood before that.

- **Found by:** the check of the fix to [X4403](X4403-overlapping-gates-pad-the-baseline.md), on real processes. It is a gap in that fix: cdc7b381 gave 13.0 kW for a true 2.2.
- **How it shows:** The meter is lost within about a minute of any foreign work, which gates' own tests at their start are too. In that outage gates in different containers overlap, and a cut of 8 kW is given.
  Status said `holding` at 12.3 to 12.8 kW, for a true 5.3 to 7.4. The report was as high or higher, and the meter's return did not cure it. With the meter lost 110 s after the gates' start, it gave 11.6 for 11.2.
- **Cause:** `MeteredForeignKW` fades over 30 s, and only on believed readings, so an outage freezes it. `foreignInBaseline` takes it off the overlap's work, though the work that the meter checked has ended.
- **Tried:** Taking it off only as far as it lowered the floor. The test then gives 38.3 kW for a true 40.9, against 45.1 for 32.6. But another balancer's work that the meter had checked is then doubted in any outage: when that ended under a cut of 20 kW, the cut ran at 44.7 and status gave 25.7, where both are now 26.1. That takes no overlap, so it was not kept.
- **Not tried:** Also allowing for the least foreign work since the last believed reading. That needs one more field in the planner's memory, and a way to pass over noise.
- **Test:** `TestForeignWorkThatEndedUnderAMeterHidesNoLaterOverlap` (`core/planner`) is expected to fail.
