# A "now" call with a lead-in never ran a second time

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** Levels 0 then 2 ran, were cancelled, and were called again. No command and no warning followed.
- **Cause:** After a version that asked nothing, only an event that asked something at once counted as a new call.
- **Fix:** Any ask is a new call then, unless it only fills in a later interval of a timetable that still runs.
- **Test:** `TestACallOfNowWithALeadInRunsAgainAfterItsCancellation`, `TestRandomEditsOfANowEventLeaveTheLedgerAsAModelHasIt`.
- **Cost:** None.
