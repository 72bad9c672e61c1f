# After a long outage, a baseline kept stale cooling and a stale floor

**Found by** fleet fault schedule 51113, in virtual time. All figures are from simulated accelerators.

**How it showed.** A site was down from 30 to 122 s, and was called at 70. Status gave the cut as -8.2 kW, for a true -10.0. Its power was right to 0.3 kW, but its baseline was 115.0 for a true 112.4.

**Cause.** There were three, and the inputs could have told of each.

- The outage began while a new site still took cooling to be settled. So its new leader took all cooling for work to be gone, and the meter's correction of that raised the seconds before.
- Cooling in the recalled seconds ran on a straight line, which is above its decay.
- The last floor before the outage was 2 kW too high. The meter showed that on its return, but the fall was spread over the gap, so the early seconds kept most of it.

**Fix.** Across a gap of over 30 s, cooling follows the config's lag, and a fall in the floor counts from the gap's start. The first two together gave 114.5 kW, and all three 113.0. That schedule now passes.

**Test.** `TestALongOutageLeavesNoStaleCoolingOrFloorInABaseline`, whose three cases were seen to fail without the fix.

**Cost.** If other load did go off late in such a gap, a baseline that reaches into it is too low by that load. That includes a gap in the meter's readings alone.
