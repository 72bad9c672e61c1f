# X5002: foreign work that ended while the meter was down made no room

- **Found by:** the check of the fixes to baselines. [The second fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) caused it.
- **How it showed:** Another balancer's work ran under a good meter. The meter was lost, the work ended, and a ceiling of 83.8 kW was given. The simulated site was held at 64.
- **Cause:** Had the work been a second gate's, the meter would have lowered the floor by it, and the estimate would now be that much too low. That was allowed for whatever the floor had done.
- **Fix:** It is allowed for only as far as the floor is under the config's, or under what it was before the foreign work came.
- **Test:** `TestForeignWorkThatEndsWhileTheMeterIsDownMakesRoomUnderACeiling`, beside `TestAnOverlapThatEndsAfterTheMeterIsLostMakesNoRoom`.
- **Cost:** Other load can hide that sign of an overlap: if it rose meanwhile, or if the config lacks it and the meter was first heard during the overlap. A ceiling is then only as right as the config, once the meter is lost.
