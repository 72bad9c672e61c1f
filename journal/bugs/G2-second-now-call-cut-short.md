# A second call of "now" was cut short

- **Found by:** the grid check.
- **How it showed:** Five seconds at one level, then 22 s later 30 s at another, gave a command of 8 s.
- **Cause:** Whether the run was over was judged by the length of the edited event.
- **Fix:** It is judged by the run that took place. A call after level 0 or a cancellation, and a new value for a time that has passed, are new calls too.
- **Test:** `TestASecondCallOfNowRunsItsWholeLength`, `TestTheSameCallOfNowRunsAgainLongAfterLevel0`.
- **Cost:** None.
