# Status stayed far too low after other load went off

**Found by** the random fault schedules (2000325, 2000207). All figures are from simulated accelerators.

**How it showed.** 26 kW of other load, which was in only part of the baseline, went off as a cut began. Status was 28 kW low for 20 s. In the second, a leader that heard nobody said `short` of a cut that was met.

**Cause.** A step was followed only while power was steady, which it is not as a cut arrives. The second went by a forecast from its last reports, and not by the meter.

**Fix.** A step is also followed if it is three times what the meter's timing could explain. In a hold, a leader that hears nobody promises what the meter shows.

**Test.** `TestALargeFallInOtherLoadIsFollowedAsPowerFalls`.

**Cost.** None found. A smaller fall just before a cut still leaves status 4 kW low until power settles (2000235, 2000380).
