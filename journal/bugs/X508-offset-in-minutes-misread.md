# A column of offsets in minutes was read as hours and minutes

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** `-300` was read as -03:00, and a cut was settled on a reading two hours off. The right `--zone` was refused. Nearby, `kWh/h` was read as energy.
- **Cause:** Three digits with no colon were always taken as an hour and its minutes.
- **Fix:** They name no zone, so `--zone` must. Energy per hour is power.
- **Test:** `TestHeadingsAreReadAsTheyAreMeant`, `TestAHeadingNeverOutranksAFlagOrHidesADoubt`.
- **Cost:** A column of `+530` needs `--zone`.
