# A router with nowhere to keep its plan did not say so

- **Found by:** the check of the fixes to elections and the grid.
- **How it showed:** With no `--data-dir` and no home to write to, nothing warned. The changelog also said that controllers which start empty need `recover`, which they do not.
- **Cause:** The error was dropped.
- **Fix:** The router logs a warning as it starts. The changelog is corrected.
- **Test:** `TestARouterKeepsItsPlanByDefaultAndApartFromOtherSites`.
- **Cost:** Status does not warn, so that a site which ran so under 0.4.0 stays healthy.
