# X4201: a scheduled cut ran after its cancellation was acknowledged

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** The controllers rebooted 3 hours ahead, and heard the nodes late. The time was corrected, the cut was released while it was listed as `missed`, and it then ran.
- **Cause:** The [late correction of the site's time](D9-cut-ends-early-after-step-and-reboot.md) brought the cut's time round again. The agenda revives a missed command, but a release of one records nothing.
- **Fix:** That correction is undone. In the same trial the cut stays `missed`. But the time still goes back when clocks have been right for 15 minutes, or a later leader takes it from the nodes. So the leader now records that such a command is `scheduled` again, and operators and the grid connector can cancel it.
- **What is left:** A release while the time is still wrong answers `missed` and records nothing, and the cut runs if the time is put right before its end. That is part of D9. To mark it `cancelled` would hide every true miss that somebody released.
- **Test:** `TestACutThatAWrongTimePassedOverCanBeCancelledOnceThatIsCorrected`.
- **Cost:** D9 is as wide as it was. Entries have a new field, `reopened`, so that older ones replay as they did.
