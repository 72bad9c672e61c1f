# A report counted other load that the stand-in had left out

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** The controllers' disks filled in a cut, and other load went off. Status gave 0 kW, and the report had 6 of 8 intervals met.

**Cause.** The next leader was not the stand-in. It stored its own samples, which had no verdicts, and borrowed others' only for gaps.

**Fix.** Before it stores samples from before its lead, a leader takes the readings and verdicts that any other controller has for those seconds.

**Test.** `TestANewLeaderStoresTheVerdictsOfWhoeverPlannedBeforeIt`.

**Cost.** A new leader's first record can wait 2 s for each controller that hangs.

**Left.** If the stand-in is gone by then, those samples have only the verdicts on either side of them.
