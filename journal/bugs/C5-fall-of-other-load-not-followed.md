# Status stayed far too low after other load went off

**Found by** the random fault schedules (2000325, 2000207). All figures are from simulated accelerators.

**How it showed.** 26 kW of other load, which was in only part of the baseline, went off as a cut began. Status was 28 kW low for 20 s. In the second, a leader that heard nobody said `short` of a cut that was met.

**Cause.** A step was followed only while power was steady, which it is not as a cut arrives. The second went by a forecast from its last reports, and not by the meter.

**Fix.** A step is also followed if it is three times what the meter's timing could explain. In a hold, a leader that hears nobody promises what the meter shows.

**Test.** `TestALargeFallInOtherLoadIsFollowedAsPowerFalls`.

**Cost.** None found. A smaller fall just before a cut still leaves status 4 kW low until power settles (2000235, 2000380).

## Two falls in a row

A second fall within 5 s began the wait for confirmation again, so status was 15 to 30 kW low for 12 s. Confirming only the first on time had been tried, and left the second as late.
A deeper fall now keeps the time that the first has lasted, and needs one more reading like it. Status is low for 8 s, as after one fall. The test is `TestStatusFollowsTwoFallsOfOtherLoadInARow`.

## A meter that steps up and then dies (no fix is possible)

Its readings are exactly those of a good meter that dies after other load has come on. In that case a status that dropped the step would overstate the cut by all of it, so status keeps it, warns, and gives it as `uncertainty_kw` for 30 s.
`TestStatusIsRightAfterAMeterStepsUpAndDies` is expected to fail. A meter that steps back while it also spikes to the stepped level stays unconfirmed in the same way (fault schedule 300054).
