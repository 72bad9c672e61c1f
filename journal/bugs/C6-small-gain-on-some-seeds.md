# On some seeds, preparing gains under a tenth on heavy tails (no longer shows)

**Found by** the shift of seeds that came with [the fix for rejected prompts](C4-rejected-prompts-spoil-status.md). All figures are from simulated accelerators.

**How it showed.** At a tenth of `workloads/heavy-tail`, the firm cut was 1.099 and 1.087 times spreading's on 2 of 16 seeds, for a floor of 1.1. Before the shift the least of the 16 was 1.125.

**Cause.** As far as was measured, chance. The firm cut goes by the worst moment of a hold, and varies by 7 to 9 kW about a mean of 127 to 130, so the floor of 114 is under two standard deviations away.
The same seed moved by up to 14 kW with the shift, either way. Neither run was traced further, and no fix was built.

**Since then** the seeds have shifted again. The least gain of the 16 is 1.110. Of seeds 17 to 69 we compared 16 with low cuts, and none was under 1.1. Nothing was fixed, so another shift may bring it back.

**Test.** `TestPreparingPaysOnHeavyTails` asserts the floor on each of seeds 1 to 16, and a fifth on all together and on the first three.
