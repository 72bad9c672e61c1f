# X903: a cut appended to an idle "now" timetable started late

**Found by** the check of the fixes to admission and status. X502's fix caused it.

**How it showed.** Two 10 s intervals asked nothing. A third, added at 8 s, was scheduled for 28 s and not 20.

**Cause.** An edit of an idle version kept its clock only if its end stayed the same.

**Fix.** It also keeps the clock if the old version still ran, the new one ends later, and its first cut is still ahead (`control/openadr/startnow.go`).

**Test.** `TestACutAppendedToAnIdleTimetableOfNowKeepsItsClock` (`control/openadr`).

**Cost.** A new call with a lead-in, written over an idle event that still ran, then counted from the earlier call.
So the ledger now keeps a digest of an idle version's times, and an edit keeps the clock only if it leaves those as they were: `TestACallOfNowWithALeadInOverAnIdleTimetableOfAnotherShapeCountsFromItself`.
A new call whose lead-in is exactly the idle timetable is the same document as an appended interval, so nothing can tell them apart.
