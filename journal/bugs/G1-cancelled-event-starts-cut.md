# Cancelling tomorrow's event started its cut

- **Found by:** the grid check.
- **How it showed:** An event whose second interval had its own duration was cancelled as the User Guide says (start `0001-01-01`, duration `PT0S`). Level 3 began at once, for two hours.
- **Cause:** The start was read as "now". Cancelling only worked because intervals that inherit the duration have no length.
- **Fix:** The pair is recognised before any interval is placed, on the event or, if the event gives no start, on its first interval.
- **Test:** `TestACancelledEventAsksNothingWhateverItsIntervalsSay`.
- **Cost:** None.
