# X5003: an overlap early in a long baseline window still passed for a cut

- **Found by:** the check of the fixes to baselines. [The second fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) was incomplete.
- **How it showed:** With no meter, a cut with a window of 90 s was given 32 s after an overlap had ended. Status claimed the padding as delivered.
- **Cause:** Metering looked for doubtful power in the last 30 s, whatever the command's window.
- **Fix:** An order carries its window, for foreign work and for the guess at absent machines alike.
- **Test:** `TestAnOverlapEarlyInALongWindowPadsNoCut`.
- **Cost:** None.
