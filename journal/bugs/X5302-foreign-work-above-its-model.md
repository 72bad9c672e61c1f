# X5302: a true baseline is lowered if a returning meter reads more than the model

[Fixed in 0.6.0](../accelerator-ids.md). The rest is as it stood before that.

- **Found by:** the check of the fix to X5001, on real processes. [The second fix for X4403](X4403-overlapping-gates-pad-the-baseline.md) caused it.
- **How it shows:** Another balancer's work starts while the meter is out, and a cut of 8 kW is given. The meter returns and sees that work, which then ends. In 4 runs of 5, 2.6 to 5.1 kW came off the baseline. The cut ran at 18 to 20 kW, and status gave about 12. One report's mean was 6.5, under what was asked.
  cdc7b381 took nothing off, ran at about 15, and gave 12.5.
- **Cause:** The model gives too little for that work, so the meter raises the floor. `clearForeign` ends the doubt only if the floor stays where it was.
- **Why it is left:** To end it on any rise too would let other load that came on hide an overlap, which would then pass for a cut. That was not run. To undo the fix for X4403 would bring back `holding` at 21.5 kW for a true -2.1.
- **Test:** `TestForeignWorkThatDrawsMoreThanItsModelPadsNothing` (`core/planner`) is expected to fail.
