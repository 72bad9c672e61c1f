# A meter that stumbled after its first reading in a cut spoiled the baseline

- **Found by:** the check of the last small fixes. X2002 is the same mistake.
- **How it showed:** One true reading and 3 s of zeros added the other load to the baseline twice, which then hid a real rise: `holding` at 8 kW for a true 0. One low first reading held a cut of 5 kW at 13.
- **Cause:** The fix of X1602 moved the baseline with a first reading, but not back when that reading was dropped or corrected.
- **Fix:** It moves with the dropping too, and with readings that follow within 5 s until two agree.
- **Test:** `TestAMetersStumblingStartInACutLeavesNothingBehind`.
- **Cost:** Each stumble takes the margin for the model's error off the claim again.
