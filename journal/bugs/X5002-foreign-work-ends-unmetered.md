# X5002: foreign work that ends while the meter is down makes no room (open)

- **Found by:** the check of the fixes to baselines. [The second fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) caused it.
- **How it shows:** Another balancer's work runs under a good meter. The meter is lost, the work ends, and a ceiling is given. The site is held under it by that work's power as well. Under a cut, such a fall is not claimed.
- **Cause:** If the work was a second gate's, the meter had lowered the floor by it, and the estimate is now that much too low. Reports do not tell the two apart, so the fall is not counted.
- **Why it is left:** Counting it can break a ceiling while status says `holding`, which is worse: see `TestAnOverlapThatEndsAfterTheMeterIsLostMakesNoRoom`.
- **Not tried:** Doubting only as much of the fall as comes with a gate that stops, or with a fall in gates' own work.
- **Test:** `TestForeignWorkThatEndsWhileTheMeterIsDownMakesRoomUnderACeiling` is expected to fail.
