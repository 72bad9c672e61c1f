# What silent machines might be drawing was claimed as a cut

**Found by** the random fault schedules (7101412), and 700 denser ones. All figures are from simulated accelerators, for a cut of 48 kW.

**How it showed.** With no report arriving, status gave the cut as 2.6 kW for a true -1.4. With two machines paused it went on saying `holding` at a true 42.8.

**Cause.** Between readings of the meter, silent instances empty and fill unseen. That error counted against announcing a hold, but not against a short cut's figures, nor against staying in a hold.

**Fix.** A short cut's figures allow for it as they do for the meter's noise. To stay in a hold, the cut must clear 90% by one standard deviation of the two together.

**Tests.** `TestPowerThatWandersUnseenIsNotClaimedAsACut` and `TestAHoldEndsWhenSilentMachinesMayHaveTakenItUnderItsShare`.

**Cost.** While every machine is silent, a short cut is given about 6 kW lower in its first 30 s, where it was mostly too low already. The same 13 of the 700 are dishonest, and `holding` is announced 820 times for 803.
