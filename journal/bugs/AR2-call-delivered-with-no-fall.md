# AR2: a call was delivered with no fall in power

**Found by** the check of 0.6.0's commands.

**How it showed.** On simulated accelerators, a call with a start 50 s back was "Delivered 14.2 kW" for a true 0.3. Beside a deeper cut of the site's own, 4 kW of other load that went off counted for the part.

**Cause.** A part took its baseline from before the call's named start, and not from before the call was given. A site whose clock was ahead did the same by its error. For any part that status was not about, the summary took the baseline less the power, with none of the planner's checks.

**Fix.** A delivery says when the call's baseline ends, and how long ago that was. The receiver goes by the age if the two differ by over 2 s. The planner gives the proven cut of every command in force, and the summary and `curtail` read it through `Status.Delivered`. The same trials now give 0.6 kW for a true 0.5, and -0.1 kW, and both exit with 3.

**Tests.** `TestAPartsBaselineEndsWhenItsCallWasGiven` (`cli`), `TestAPartBesideADeeperCutDeliversOnlyWhatIsProven` (`core/area`) and `TestACutThatShedsAheadHidesNoShortfall` (`core/planner`).

**Cost.** A giver that still runs 0.6.0 sends no age, so its late parts count from their arrival.
