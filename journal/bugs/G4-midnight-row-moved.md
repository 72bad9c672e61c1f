# The last row of a day was moved back a day

- **Found by:** the grid check.
- **How it showed:** An end of `00:00` under the date of the day that it closes was read as the start of that day. Files with ends on the old clock at a change of clocks were refused.
- **Cause:** Each row was read by itself.
- **Fix:** The order of the rows decides. Any other jump back by a day is refused.
- **Test:** `TestADaysLastRowStaysOnItsDay`, `TestEndsAcrossAChangeOfClocks`.
- **Cost:** None. If such a file has been sorted by date and time, nothing in it shows what was meant.
