# X4761: the grid was told a baseline that the meter had shown to be too high

- **Found by:** the reading of the journal's leads.
- **How it showed:** In a test, the model's baseline of 7,700 kW proved 700 too high. The settlement report took that off, but `BASELINE` did not, so the utility saw a cut of 1,100 kW for 400.
- **Cause:** The two reports each read the baseline by themselves.
- **Fix:** Both use `settlement.BaselineKW`. An interval goes by the meter's last word up to its end.
- **Test:** `TestAnEstimatedBaselineIsReportedAsTheMeterHasLoweredIt`.
- **Cost:** An interval that ended before the meter was heard keeps the model's figure. It has no `DEMAND`.
