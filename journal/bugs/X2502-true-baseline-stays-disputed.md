# A true baseline that was given while the meter was down stayed disputed

- **Found by:** the reading of the journal's leads.
- **How it showed:** Other load came on while the meter was down, and a cut of 4 kW was given with its true baseline of 49 kW. The model had 34. Once the meter was back, the site was cut by 10.7 kW, and status said `short` at -4. These are simulated accelerators.
- **Cause:** The dispute was frozen with the baseline, though it rested on a model that cannot see other load.
- **Fix:** If only the model disputed a baseline, it is judged again by what the metered site would draw with no command, and stands if that is not far from it. The same run then holds 5 kW and says `holding`.
- **Test:** `TestAGivenBaselineThatOnlyTheModelDisputedStandsOnceTheMeterBearsItOut`.
- **Cost:** At first [noise or later load could end a true dispute](X4103-noise-ends-a-true-dispute.md).
