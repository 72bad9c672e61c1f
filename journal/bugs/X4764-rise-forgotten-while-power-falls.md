# X4764: a rise in other load was forgotten while power fell

- **Found by:** the tracing of [C2](C2-two-baselines-share-a-floor.md).
- **How it showed:** Other load rose by 20 kW under a cut of 10, in a test with no noise. For a second status gave 41 kW for a true 21. The cut then swung by 20 kW, and ran at 40, and at 26 after 100 s.
- **Cause:** Making up for the rise made power fall so fast that the next reading agreed with the estimate, within the meter's timing. That dropped the rise, so instances woke. The forecast took the swing for noise, and the margin grew.
- **Fix:** A reading whose timing could hide a suspected rise neither drops it nor bears it out, for up to 5 s (`jump.mayHide`). The cut is then 18 kW, with no swing.
- **Test:** `TestARiseInOtherLoadIsNotForgottenWhilePowerFalls`. `TestOtherLoadCountsFromEachCutsOwnBaseline` now caps the depth after a rise too.
- **Cost:** A rise that ends just as power falls is made up for a few seconds longer.
