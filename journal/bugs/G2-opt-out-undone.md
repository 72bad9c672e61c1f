# Another event undid an opt-out

- **Found by:** the grid check.
- **How it showed:** A released interval came back when a ten-minute event of higher priority was published inside it.
- **Cause:** An interval was known by the end of the piece that masking left.
- **Fix:** Opt-outs hang on the interval: see [grid-identity.md](../grid-identity.md).
- **Test:** `TestAnOptOutOutlastsOtherEvents`; for ids of 0.4.0, `TestCommandsRecordedUnderFormerIDsAreRecognised`.
- **Cost:** Ids have a new form. An opt-out of an endless interval no longer lapses after 120 days.
