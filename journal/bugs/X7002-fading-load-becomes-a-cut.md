# Other load that faded out became a delivered cut

**Found by** a second check of 0.6.0's operator's tools.

**How it showed.** An idle site was asked for 2 kW, and 50 kW of other load faded over 100 s. Status said `holding` with 4.3 kW after four minutes, and 11.5 after sixteen. The report had 34 of 35 intervals met.

**Cause.** Unless a step was seen, a baseline's floor followed the present one with a time constant of an hour. That was meant for commands that stand for days, and no document said so.

**Fix.** The floor no longer follows. Only a small fall that comes with the cut's own cooling was still credited. The allowance for the meter's noise also shrinks to nothing as a fall reaches twice that noise. The creep had hidden that status lags a steep rise in work by a plan, so what is proven now allows for the rest of such a rise.

**Test.** `TestOtherLoadThatFadesOutIsNoCut`.

**Cost.** In a hold of hours, the engines no longer take back what other load gives up, as the documents always promised.

**Found later,** by the check of this fix: cooling was credited again at every dip in traffic, so a busy site still counted 2.6 of 4.9 kW that had faded. Only a new low of cooling was then credited. The test is `TestDipsInTrafficDoNotTurnFadingLoadIntoACut`. 

**The rest.** Load that faded in step with the cut's own cooling was still taken for a stronger plant, up to twice that cooling: 2.0 of those 4.9 kW. The meter reads the same in both cases, so the credit is gone, and only the config's cooling counts. `TestOtherLoadThatFadesWithTheCutsCoolingIsNoCut` failed before that.

**Its cost is X7551.** Where the plant really is stronger than the config says, the cut goes deeper by the difference, and status warns. With a cooling share of 0.4 for a configured 0.2, a cut of 1,000 kW ran at 1,165 after eight minutes. That case of `TestCoolingUnlikeTheConfigs` is expected to fail.
