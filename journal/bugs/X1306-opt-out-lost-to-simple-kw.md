# An edit of `simple_kw` undid an opt-out

- **Found by:** the check of the operator's tools.
- **How it showed:** The cut began again at once, and the ledger said that the utility had withdrawn the interval.
- **Cause:** An interval's identity hashed the site's kW, and not the utility's level.
- **Fix:** It hashes the level. A running command still takes up the new kW.
- **Test:** `TestAnOptOutOutlastsAnEditOfWhatItsLevelCuts`.
- **Cost:** An opt-out that 0.4.0 recorded shows only its kW, so such an edit still ends it.
