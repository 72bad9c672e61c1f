# A jump in a new site's traffic raised its baseline

**Found by** setting status's baseline beside the truth on the idle starts among 1,000 random fault schedules. All figures are from simulated accelerators, for a cut of 48 kW.

**How it showed.** If traffic jumped in the first 30 s of a leader with no past, a command's baseline was 0.9 kW too high on average, and 2.1 at worst. Every claim was high by that, and the cut ran that much short.
In schedule 7101527 status said `holding` at a true 89%.

**Cause.** In those 30 s each reading sets the floor afresh while work moves, and was written whole into the past. On a steep rise, a reading that is dated a fraction of a second early is several kW over the model.
Later readings already had such a miss left out.

**Fix.** Outside a command, a rise that the meter's timing explains is left out there too. A low reading still counts whole, since that is how slow cooling shows.
The error is now 0.3 kW on those 56 runs, and it is 0.1 when the jump comes later. Allowing only for the wait for a poll left 0.6.

**Test.** `TestAJumpInANewSitesTrafficDoesNotRaiseItsBaseline`.

**Cost.** If power really rises sooner than the model has it, such a baseline is a little low.
