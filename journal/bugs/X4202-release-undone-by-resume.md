# X4202: a cut came back after its release was acknowledged

- **Found by:** the check of the fixes to the ledger.
- **How it showed:** In a cut the site rebooted 3 hours ahead. A release succeeded, and printed `completed`. When the clocks were put right the cut was in force again.
- **Cause:** A release of a completed command records nothing, and the [late correction of the site's time](D9-cut-ends-early-after-step-and-reboot.md) resumed it.
- **Fix:** That correction is undone, and `completed` is final again. In the same trial the cut stays ended.
- **Test:** None of its own, since the code that resumed a command is gone.
- **Cost:** D9 is as wide as it was.
