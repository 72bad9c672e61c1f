# Another cut made a slack ceiling `RUNNING_CURTAILED`

- **Found by:** the check of the fixes to the grid.
- **How it showed:** An operator's cut of 5 s made a ceiling of 5,000 kW, on a site of 23, report curtailed for over 30 s.
- **Cause:** X2404's fix gave every ceiling any time in which the site was held back.
- **Fix:** A hold counts only for a ceiling that the site would have come within a fifth of.
- **Test:** `TestAnotherCutDoesNotMakeASlackCeilingCurtail`.
- **Cost:** A slack ceiling that near still reports another's cut.
