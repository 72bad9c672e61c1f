# A guess at hung engines padded the baseline

- **Found by:** the check of the fixes to status and admission.
- **How it showed:** With no meter or sensors, simulated engines hung idle and came back in a cut. Status said `holding` at 8.8 kW for a true 3.7.
- **Cause:** They [count as busy](X2303-hung-engines-counted-as-idle.md), and that guess went into the baseline.
- **Fix:** A baseline leaves the guess out of the seconds that had no meter. The same run gives 4.2 kW for a true 5.8.
- **Test:** `TestAGuessAtHungEnginesPadsNoBaseline`.
- **Cost:** Until such engines return, the offer and the cut shown are low by the guess.
