# X4793: status is scored as ahead of a steep fall

[Made rarer in 0.6.0](../three-figures.md#faults-that-were-found-on-the-way). It still shows on seed 113, alone of 101 to 160, which `TestStatusIsNeverAheadOfASteepCut` plays. The rest is as it stood before that.

All figures are from simulated accelerators.

- **Found by:** the check of 500 offers: `workloads/patel` at a fifth of its size, seed 108, with 350 kW asked at 66 s.
- **How it showed:** One status, 0.43 s into the cut, gave 58.8 kW where the scorer had 37.2 and allows 15.7 more. The cut was firm and steady.
- **Cause:** Power was falling by 160 kW a second. The scorer takes the last sample of true power, which was 0.09 s old, and the next showed 53. So about 14 kW of the gap is the scorer's, and 7.5 is status running ahead.
  [A claim](C5-fall-claimed-early.md) may do that by 0.25% of power, 4.5 kW here, and the model has its own error.
- **Open:** No fix was tried. `cut.mostKW` could interpolate between samples, which would pass this run. That changes the scoring, so it needs a check of its own that it is as strict.
- **Test:** `TestStatusIsNotAheadOfTheFirstHalfSecondOfASteepCut` is expected to fail.
