# An extended interval took the baseline of the next one, and cut twice

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** Two intervals of 4 kW were lengthened during the first. Its baseline went from 41.9 to 36.4 kW.
- **Cause:** The search met the second interval's scheduled command first, and preferred its group, which had no baseline yet.
- **Fix:** A running command's baseline outranks all others, and a started one's outranks a scheduled one's. The start may also move up to 2 s past the site's clock.
- **Test:** `TestARunningIntervalKeepsItsBaselineWhateverBecomesOfTheNext`.
- **Cost:** None.
