# The upgrade ended a grid cut that had a random start

- **Found by:** the check of the fixes to the grid. X2402's fix caused it.
- **How it showed:** A cut that 0.4.0 had begun early was released, and recorded again 9 minutes on. One that was over was scheduled a second time.
- **Cause:** The new leader only delays, so it derived other times than those on record.
- **Fix:** An event keeps its early shift if one of its commands starts or ends where only that shift puts it.
- **Test:** `TestAnEventThatAnEarlierReleaseStartedEarlyKeepsItsTimes`.
- **Cost:** None.
