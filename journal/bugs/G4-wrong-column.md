# The wrong column was taken

- **Found by:** the grid check.
- **How it showed:** Usage was taken for the baseline, a baseline for the load, and exported energy for demand.
- **Cause:** Columns were chosen by unit alone, whatever the file was for.
- **Fix:** A baseline file takes the baseline, and a meter file never does. Energy is preferred to power only if its heading can mean nothing but use. Other doubts, also between two dates, are refused, and the choice is printed.
- **Test:** `TestHeadingsAreReadAsTheyAreMeant`, `TestAHeadingNeverOutranksAFlagOrHidesADoubt`.
- **Cost:** Some files need `--column` or `--baseline-column`.
