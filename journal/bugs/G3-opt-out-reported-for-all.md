# Opting out of a later interval was reported for the delivered ones

- **Found by:** the grid check.
- **How it showed:** The fourth interval was released ahead. All four were reported as `RUNNING_OPTED_OUT`.
- **Cause:** The opt-out was counted from the time of the release.
- **Fix:** It counts from the later of that and the start of the command, until the interval ends or is withdrawn.
- **Test:** `TestAnOptOutIsReportedOnlyForItsOwnInterval`.
- **Cost:** None.
