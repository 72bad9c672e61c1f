# A report credited guessed other load as a cut

- **Found by:** the check of the fixes to status and admission.
- **How it showed:** With `other_load_kw` 10 kW too high, and a meter first heard in the cut, the report gave 15.7 kW for a simulated 5.6.
- **Cause:** Status allowed for the error that the meter showed in the baseline, but the stored readings did not have it.
- **Fix:** A reading stores `baseline_over_kw`, and a report takes the last of the hold off an estimated baseline. The same run gives 5.3 kW.
- **Test:** `TestVerdictsSayHowHighAGuessAtOtherLoadMadeABaseline`, `TestAnEstimatedBaselineThatTheMeterShowsToBeHighIsLowered`.
- **Cost:** One optional field in stored readings. A baseline that proves low is not raised.
