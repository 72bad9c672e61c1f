# A report counted other load that the stand-in had left out

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** The controllers' disks filled in a cut, and other load went off. Status gave 0 kW, and the report had 6 of 8 intervals met.

**Cause.** The next leader was not the stand-in. It stored its own samples, which had no verdicts, and borrowed others' only for gaps.

**Fix.** Before it stores samples from before its lead, a leader takes the readings and verdicts that any other controller has for those seconds.

**Test.** `TestANewLeaderStoresTheVerdictsOfWhoeverPlannedBeforeIt`.

**Cost.** A new leader's first record can wait 2 s for each controller that hangs.

**If the stand-in is gone by then,** its verdicts are too, and the report counted any load that went off and came back meanwhile. The same held for samples that a leader with no meter borrowed from a follower, and for those that restarted controllers read while they waited for a third.
A report now claims none of a cut's fall in samples that are over 5 s from any verdict. Holding them to the cut on either side would be cheaper, but the engines may have given theirs back while other load was off.
`TestSamplesWhoseVerdictsWentWithTheStandInAreNotTakenForConfirmed` and `TestAFallThatNoLeaderJudgedIsClaimedOnlyNearAVerdict` fail without this. The first now reads the report, since the stored samples stay as they were read.

**That costs** the whole cut for such a spell, less 10 s, unless the report is made from the utility's meter. A record with no believed sample and no makeup is settled as before, since it may be older than verdicts.
