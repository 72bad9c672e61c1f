# X4104: a ceiling that turned slack forgot its baseline's correction

- **Found by:** the check of the fixes to status.
- **How it showed:** The report of a ceiling with a guessed baseline settled 10.2 kW for a simulated 0.
- **Cause:** [The correction](X3803-cut-keeps-a-ceilings-guessed-baseline.md) was kept only while something was held back, and a report takes the last word.
- **Fix:** It is kept for as long as its command stands.
- **Test:** `TestACeilingsCorrectionOutlastsItsBinding`.
- **Cost:** None found.
