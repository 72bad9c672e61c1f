# `--align` was an hour out on a day when clocks change

- **Found by:** the reading of the journal's leads.
- **How it showed:** Intervals of two hours began at odd hours, after the clocks had changed that morning.
- **Cause:** They were counted from midnight in elapsed time.
- **Fix:** They are counted from midnight by the clock as it stands at the command's start. So are those that are made up of a file's rows.
- **Test:** `TestIntervalsAreAlignedToAClockThatChangedThatDay`.
- **Cost:** None. Intervals keep their length through a change within the hold.
