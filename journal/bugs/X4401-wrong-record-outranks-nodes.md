# X4401: one command recorded under a wrong time made the site drop the true time

- **Found by:** the second check of the fixes to status and clocks.
- **How it showed:** With a cut scheduled, the controllers rebooted 3 hours ahead, heard no node, and recorded another command. They rebooted again and took the true time from the nodes, but went back to their clocks at once. The cut was `missed`, and status gave no warning.
- **Cause:** The fix for [X4204](X4204-slow-clock-never-corrected.md) took any command recorded in the site's future as proof that its time was behind. A wrong clock stamps commands too.
- **Fix:** The record counts only against a time that this leader took from wall clocks alone. A time that nodes gave or confirmed, or that came from another controller or from `clock.json`, outranks it. Marking only the nodes' time as trusted was rejected: the next leader would not know, and would follow the clocks. Undoing X4204's fix would leave every boot in 1970 uncorrected.
- **Test:** `TestACommandRecordedUnderAWrongTimeDoesNotOutrankTheNodes`.
- **Cost:** If clocks boot behind and the leader changes or restarts before they are put right, the correction is doubted like any step, as it was before X4204's fix. That is part of X4204, which is open.
