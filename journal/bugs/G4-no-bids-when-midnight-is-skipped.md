# No bids for a day whose clocks skip midnight

- **Found by:** the grid check.
- **How it showed:** For 2027-09-05 in Santiago, `next_day` was empty.
- **Cause:** Go resolved the missing 00:00 to 23:00 of the day before.
- **Fix:** `timetext.DayStart` gives the first instant of the day.
- **Test:** `TestADayWhoseClocksSkipMidnightHasBids`.
- **Cost:** None.
