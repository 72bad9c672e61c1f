# X4793: status is scored as ahead of a steep fall

All figures are from simulated accelerators.

- **Found by:** the check of 500 offers: `workloads/patel` at a fifth of its size, seed 108, with 350 kW asked at 66 s.
- **How it showed:** One status, 0.43 s into the cut, gave 58.8 kW where the scorer had 37.2 and allows 15.7 more. The cut was firm and steady.
- **Cause:** Power was falling by 160 kW a second. The scorer takes the last sample of true power, which was 0.09 s old, and the next showed 53. So about 14 kW of the gap is the scorer's, and 7.5 is status running ahead.
  [A claim](C5-fall-claimed-early.md) may do that by 0.25% of power, 4.5 kW here, and the model has its own error.
- **Fix:** The scorer is unchanged. In a steep fall, a claim now leaves out all that no report has shown yet. A fall that may be noise is claimed as before, or status would be too low on cuts near zero.
- **Test:** `TestStatusIsNotAheadOfTheFirstHalfSecondOfASteepCut`.

These are the kW by which a run's worst status passed its bound, with [new traffic spread](../goodput.md#the-slow-median). The standard deviation is 3.2 in each row.

| A claim leaves out | Mean | Seeds over |
|---|---|---|
| The fall still to come at the plan's time, less 0.25% of power | -2.7 | 7 of 30 |
| All of that, once it is over 0.25% | -8.1 | 0 of 60 |
| **All since the reports** | -14.0 | 0 of 40 |
