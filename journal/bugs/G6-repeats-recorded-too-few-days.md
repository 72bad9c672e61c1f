# A repeating event was recorded 3 days ahead, not 7

- **Found by:** the grid check.
- **How it showed:** A daily event of 96 quarter hours with one cut gave 3 commands.
- **Cause:** The bound of 200 counted intervals that ask for nothing.
- **Fix:** Repeats are read to the horizon, up to 2,016 of them. Masking now sweeps, so that it is not quadratic in that number.
- **Test:** `TestARepeatingEventIsReadToTheHorizon`.
- **Cost:** Repeats of under 5 minutes are still read less than 7 days ahead.
