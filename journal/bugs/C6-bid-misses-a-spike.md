# A bid missed a spike of a few seconds

**Found by** a reading of how bids are made, and then shown in a drill. All figures are from simulated accelerators.

**How it showed.** On 100 instances at 36 requests a second, 4 s at 200 left the bid at 22.3 kW. A call for that dipped to 17.5 kW, where 20.1 is the least.

**Cause.** Only the totals of two-minute blocks chose what was drilled, and a drill's cut began 45 s into its block.

**Fix.** The survey finds each block's busiest 10 s. That is a spike if its work is a quarter, and five standard deviations, over that of the block and its neighbours.
Each hour's worst is drilled as a cut falls due, with all, three quarters, half and a quarter of the block's firm cut, until one keeps 95%. If none does, no call whose hold reaches it is bid for.

We first drilled the spike under the deepest cut, and took its peak as a limit. That changed nothing: a spike adds about 5 kW to whatever level is held, so cuts of 15, 20 and 26 kW all dipped.

**Tests.** `TestABidIsFirmThroughASpikeOfSeconds` and `TestNeitherChanceNorALastingRiseIsASpike`.

**Cost.** Up to four more drills for an hour with a spike. The one above takes its bid to 0, and 4 s at 100 takes off a quarter. Four hours of the production mix on 250 instances had no spike.
