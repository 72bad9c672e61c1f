# One event with a bad id hid all others

- **Found by:** the grid check.
- **How it showed:** A lead from reading the code. With one id outside the pattern of the standard, no call was recorded.
- **Cause:** It failed the listing.
- **Fix:** It is reported as an unusable event.
- **Test:** `TestAnEventWithABadIDHidesNoOther`.
- **Cost:** None.
