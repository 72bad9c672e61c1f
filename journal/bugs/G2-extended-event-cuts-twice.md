# Extending a relative event cut twice

- **Found by:** the grid check.
- **How it showed:** A 4 kW cut counted from present power was extended from one hour to two, and the site cut another 4 kW.
- **Cause:** A new end made a new command, and each took a fresh baseline. Splitting the interval did the same.
- **Fix:** The commands of one interval share a baseline through `baseline_of`: see [grid-identity.md](../grid-identity.md).
- **Test:** `TestARelativeIntervalHasOneBaseline`, `TestAContinuedCommandKeepsItsBaselineAcrossAGap`.
- **Cost:** One more optional field in a command.
