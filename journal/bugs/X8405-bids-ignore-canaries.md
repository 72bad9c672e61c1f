# Bids counted on the instances of canaries

**Found by** reading, and then by a bid and a call on real processes. All figures are from simulated accelerators.

**How it showed.** With half of 64 large instances on a canary, the bid was 42.1 kW, and the call gave 37.

**Cause.** Drills were not given the config's weights or revisions.

**Fix.** They get both. A revision that no engine in the config names has its weight's share of the instances, as the manual advises.

**Test.** `TestABidLeavesOutWhatCanariesKeepBusy`. Without the fix the bid is the same as with no canary.

**Cost.** A bid is never over the controller's own offer, which errs low for a heavy canary.
