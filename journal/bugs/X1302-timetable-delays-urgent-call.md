# An urgent grid call waited behind a revised timetable

- **Found by:** the check of the operator's tools.
- **How it showed:** The utility revised 192 quarter hours and then called a cut for now. With syncs of 60 ms, the call was recorded about half a minute later, and status was `healthy`.
- **Cause:** A poll wrote up to 400 entries, one sync each, and nothing was polled meanwhile.
- **Fix:** What is due now goes first, releases too, and then the soonest. When the next poll is due it runs, and carries on with the rest. A first try gave each poll 1 s and then waited for the next, which took over a minute to record the timetable.
- **Test:** `TestALongTimetableOnSlowDisksDelaysNoCallOrCancellation`.
- **Cost:** None.
