# A true baseline that was given while the meter was down stayed disputed

- **Found by:** the reading of the journal's leads.
- **How it showed:** Other load came on while the meter was down, and a cut of 4 kW was given with its true baseline of 49 kW. The model had 34. Once the meter was back, the site was cut by 10.7 kW, and status said `short` at -4. These are simulated accelerators.
- **Cause:** The dispute was frozen with the baseline, though it rested on a model that cannot see other load.
- **Tried, and undone:** Judging the dispute again, and then taking the given baseline whole. False baselines passed too, and status said `holding` with no cut.
  At every plan, [noise was enough](X4103-noise-ends-a-true-dispute.md). Once for each leader, [passing load was](X4208-passing-load-bears-out-a-false-baseline.md).
- **Fix:** The record keeps the model's baseline. Metering adds to it the step in other load that the meter shows as it returns, up to the given baseline, and takes that off again if the load goes (`bearOut`).
  So what status claims is never more than the fleet has shed, nor more than the given baseline less the meter. Status drops the dispute while the sum is near the given baseline.
- **Tests:** `TestAGivenBaselineThatOnlyTheModelDisputedStandsOnceTheMeterBearsItOut` asked that the record change, which is what failed twice. It now judges the true cut and status, beside `TestNoOtherLoadLetsADisputedBaselinePassForACut`.
  On real processes, with 26 kW unseen and a cut of 7, the site was cut by 27 kW and `short` at 2.6. It is now cut by 11.3, as it is with no dispute, and `holding` at 11.
- **Cost:** Load that comes on after the command, but before the meter is back, reads the same as load that came before. If the given baseline was too high by as much, that load is not made up for: the fleet sheds the cut, and the meter is that far under the given baseline, but not under the site's own.
  In such a run status said `holding` at 11 kW until the load went, and then `short`. The record's `disputed` stays set.
