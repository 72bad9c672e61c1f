# A true baseline that is given while the meter is down stays disputed

[Fixed in 0.6.0](../three-figures.md#a-given-baseline-that-only-the-model-disputed). The rest is as it stood before that.

- **Found by:** the reading of the journal's leads.
- **How it showed:** Other load came on while the meter was down, and a cut of 4 kW was given with its true baseline of 49 kW. The model had 34. Once the meter was back, the site was cut by 10.7 kW, and status said `short` at -4. These are simulated accelerators.
- **Cause:** The dispute was frozen with the baseline, though it rested on a model that cannot see other load.
- **Tried, and undone:** Judging such a dispute again by what the metered site would draw with no command. That run then held 5 kW, but false baselines passed too, and status said `holding` with no cut.
  At every plan, [noise was enough](X4103-noise-ends-a-true-dispute.md). Once for each leader, [passing load was](X4208-passing-load-bears-out-a-false-baseline.md). Load that comes on after the command reads just like load that came on before it, and too deep a cut is the safer error.
- **Tried again, and undone:** Adding to the model's baseline the step that the meter showed in a command's first 10 s of readings, up to the given baseline, and for as long as that load stayed on.
  With 26 kW unseen, a cut of 7 then ran at 11.3 kW and not 27, and status said `holding`. But [load that came on after the command](X5005-later-load-bears-out-a-false-baseline.md) passed too.
  Counting from the meter's return would mend that case, but not load that comes on between the command and the return, which no reading can tell from load that came before.
- **Test:** `TestAGivenBaselineThatOnlyTheModelDisputedStandsOnceTheMeterBearsItOut` is expected to fail.
