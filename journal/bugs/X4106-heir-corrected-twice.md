# X4106: a cut's guessed baseline was corrected twice

- **Found by:** the check of the fixes to status. [A fix for X2502](X2502-true-baseline-stays-disputed.md) caused it.
- **How it showed:** When the meter ended another cut's dispute, a cut of 12 kW that had kept the model's baseline delivered a simulated 7, and status said `holding`.
- **Cause:** The record gave it the metered baseline, and the planner still added what the old one had lacked.
- **Fix:** A correction is dropped when its baseline changes. Disputes are no longer ended, but a recovery can still change one.
- **Test:** `TestABaselineThatTheRecordCorrectsIsNotCorrectedAgain`.
- **Cost:** None found.
