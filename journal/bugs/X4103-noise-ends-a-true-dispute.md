# X4103: noise ended a true dispute over a baseline

- **Found by:** the check of the fixes to status. [A fix for X2502](X2502-true-baseline-stays-disputed.md) caused it.
- **How it showed:** A baseline that was 13% high was given while the meter was down, and was disputed. After the meter returned, status said `holding` at 8.3 kW for a simulated -0.9, for good.
- **Cause:** The dispute was judged again at every plan, by one noisy forecast, and ended the first time that the gap was under a tenth.
- **Fix:** That change is undone. Judging once, on the mean of the meter's first 4 s, [was not enough](X4208-passing-load-bears-out-a-false-baseline.md).
- **Test:** `TestNeitherNoiseNorLaterLoadBearsOutADisputedBaseline`.
- **Cost:** That bug is open again.
