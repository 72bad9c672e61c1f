# X4203: at a second reboot the nodes that had kept the time were ignored

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** The controllers rebooted 10 minutes ahead, and were corrected late. They then rebooted 3 hours ahead with every node present, and the cut was `completed`.
- **Cause:** The [late correction of the site's time](D9-cut-ends-early-after-step-and-reboot.md) took no time from before the ledger's last row, and rows stored under the first guess lay in the future.
- **Fix:** That correction is undone. The nodes' time is taken whatever the record holds, and in the same trial the cut stays active.
- **Test:** The end of `TestAStepOfEveryClockIsNotFollowedThroughARestartOfAll` covers the rule that is back.
- **Cost:** D9 is as wide as it was.
