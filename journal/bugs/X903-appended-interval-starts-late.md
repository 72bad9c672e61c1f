# X903: a cut appended to an idle "now" timetable started late

**Found by** the check of the fixes to admission and status. X502's fix caused it.

**How it showed.** Two 10 s intervals asked nothing. A third, added at 8 s, was scheduled for 28 s and not 20.

**Cause.** An edit of an idle version kept its clock only if its end stayed the same.

**Fix.** It also keeps the clock if the old version still ran, the new one ends later, and its first cut is still ahead (`control/openadr/startnow.go`).

**Test.** `TestACutAppendedToAnIdleTimetableOfNowKeepsItsClock` (`control/openadr`).

**Cost.** A new call with a lead-in, written over a shorter idle event that still runs, looks the same, and counts from the earlier call.
