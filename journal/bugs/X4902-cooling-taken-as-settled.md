# X4902: a leader with no memory left the rest of cooling's fall out of a cut

- **Found by:** the check of upgrades and the operator's tools.
- **How it showed:** The controllers were upgraded 12 s into a cut, or lost `memory.bin`. Four minutes later the simulated meter showed 23.3 kW, and the report and status gave 20.9.
- **Cause:** Cooling was taken to have settled at the cut's level. What was still to come moved the floor, and was left out as unconfirmed.
- **Fix:** Cooling starts from what is left of the cut's fall, by the time since its start and the config's lag (`uncooledKW`), whether or not gates have reported by the first plan. If that is too much, the estimate is too high until the meter corrects it.
- **Test:** `TestALeaderWithNoMemoryCountsTheCoolingThatIsStillToFall`. Without the fix a cut of 1,000 kW runs at 1,127.
- **Cost:** None. A ceiling is left as it was, since its start does not say when power fell.
