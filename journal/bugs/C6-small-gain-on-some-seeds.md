# On some seeds, preparing gains under a tenth on heavy tails (open)

**Found by** the shift of seeds that came with [the fix for rejected prompts](C4-rejected-prompts-spoil-status.md). All figures are from simulated accelerators.

**How it showed.** At a tenth of `workloads/heavy-tail`, the firm cut was 1.099 and 1.087 times spreading's on 2 of 16 seeds, for a floor of 1.1. Before the shift the least of the 16 was 1.125.

**Cause.** As far as was measured, chance. The firm cut goes by the worst moment of a hold, and varies by 7 to 9 kW about a mean of 127 to 130, so the floor of 114 is under two standard deviations away.
The same seed moved by up to 14 kW with the shift, either way. Neither run was traced further, and no fix was built.

**Test.** In `TestPreparingPaysOnHeavyTails` the floor is expected to fail. Every seed must still beat spreading, and all together by a fifth.
