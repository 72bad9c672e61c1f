# A zone in a heading overrode --zone, and was misread

- **Found by:** the grid check.
- **How it showed:** `(UTC -06:00)`, `(GMT -6)` and `(GMT/BST)` were read as UTC, and the cut was settled on other hours. Units such as `kW-hr` were misread over `--unit` in the same way.
- **Cause:** A pattern took the part of the heading that it knew, and its guess came before the flag.
- **Fix:** All that qualifies the zone is taken, and what is not understood is left to the flag. Where the file and `--zone`, `--unit` or `--stamps` differ, it is refused. A column of zones counts too.
- **Test:** `TestHeadingsAreReadAsTheyAreMeant`, `TestAHeadingNeverOutranksAFlagOrHidesADoubt`.
- **Cost:** A flag that a file contradicts used to be ignored, and is now an error, also where it was meant for the other of two files.
