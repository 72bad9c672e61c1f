# Status ran ahead of a steep fall

**Found by** the study of the offer, on `workloads/patel`: 20 kW ahead in the first second of 2 commands in 500. All figures are from simulated accelerators.

**Cause.** Power is estimated for the middle of the plan's period, 0.1 s on.

**Fix.** A claim leaves out the fall that is still to come at the plan's own time, beyond 0.25% of power. Steering is unchanged, so no drill shifts.
Leaving out all of it put status under the truth too often on cuts near zero.

**Test.** `TestAFallIsNotClaimedBeforeItHasCome`. The two `patel` commands were not run again.

**Cost.** None found.
