# X4204: clocks that boot behind were not corrected, and the cut ended late

Fixed in 0.6.0 by [recording the guess](../correcting-the-time.md), which also says what is left. This is the note of 0.5.0.

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** 10 s into a cut the controllers rebooted 30 s behind. Nodes were heard, or the clocks put right, 25 s later. The cut ended 30 s late.
- **Cause:** Nodes count only before the first plan, and a step that covers part of a command is doubted. The [late correction of the site's time](D9-cut-ends-early-after-step-and-reboot.md) missed this case too, as it took the cut's own start for one made under the guess. It has been undone.
- **Fix:** In part. If a step forward passes over the moment at which a command was recorded or started, the site's time is taken to be behind, provided that the leader took it from wall clocks alone ([X4401](X4401-wrong-record-outranks-nodes.md)). The step is followed at once, unless a command runs by the slow time. Otherwise clocks that booted in 1970 would have every command in their way, for good.
- **What is left:** Once the slow time has passed those moments, the correction looks like a wrong step ahead, which would end the cut early. A node that is heard late could tell them apart, but that needs the shared guess which was undone. The cut is late by the clocks' error, and status warns once they are put right. Nor is the step followed if the leader changes or restarts before it comes.
- **Test:** `TestClocksThatBootBeforeTheRecordAreFollowedOnceTheyArePutRight`. `TestClocksThatBootALittleBehindAreFollowedOnceTheyArePutRight` and `TestClocksThatBootBehindAreFollowedByTheNextLeaderOnceTheyArePutRight` are expected to fail.
- **Cost:** Clocks that boot far behind and then step to a wrong time ahead are followed too.
