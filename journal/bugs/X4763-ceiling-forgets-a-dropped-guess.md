# X4763: a ceiling forgot that its baseline held a guess

- **Found by:** the reading of the journal's leads.
- **How it showed:** In a test, a ceiling's baseline held 500 kW for absent machines that proved idle. Status gave that as delivered, and so did the report once the ceiling had gone slack and bound again.
- **Cause:** Only the meter's correction was kept between bindings, and only that was taken off a ceiling's figures.
- **Fix:** All that is known of the baseline is kept, and status takes off all of it.
- **Test:** `TestADroppedGuessOutlastsACeilingsBinding`.
- **Cost:** None.
