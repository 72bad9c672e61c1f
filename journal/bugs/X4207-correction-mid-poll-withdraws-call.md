# X4207: a correction of the time during a poll withdrew a call or its opt-out

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** The controllers rebooted 3 hours ahead with every node present. Within 1 to 4 reboots an opt-out was withdrawn and the site cut, or a running call was released until the next poll.
- **Cause:** A new leader polled before its first plan had taken the time from the nodes. It left the event out as long over, read the corrected time, and took the absence for a deletion.
- **Fix:** A leader neither polls nor reports until it has planned. A poll during which the site's time has stepped is begun again. Both trials then pass all 8 reboots.
- **Also:** An operator's command that waited for that plan had its first try stamped by the wrong clock. With clocks 3 hours behind it had waited for 3 hours, and its baseline and deadline counted from then. The first try is now carried over the wait as an age.
- **Test:** `TestNoEventIsJudgedBeforeTheFirstPlanHasSettledTheTime`, `TestAStepOfTheSitesTimeDuringAPollWithdrawsNoOptOut` and `TestACorrectionOfTheTimeIsNotCountedAsACommandsWait`.
- **Cost:** A new leader's first poll comes up to a second later.
