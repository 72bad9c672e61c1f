# X3701: a cut started late when the interval that was running was filled in

- **Found by:** the third check of clients and connectors.
- **How it showed:** The second of two idle intervals of a call of "now" got a cut 5 s in, with a new length or a third interval. It began 20 s late, the length of the first.
- **Cause:** Two special cases kept the time of the call: one needed the same end, and [the other](X3004-filled-interval-starts-late.md) an interval that had not begun.
- **Fix:** One rule: the timetable still runs, its intervals keep their times, and nothing is asked at its start. That start now includes any random delay, which had made a call in the first interval pass for a later one and end early.
- **Test:** `TestTheRunningIntervalOfAnIdleTimetableIsFilledInAtOnce`, `TestAFirstIntervalThatIsFilledInIsANewCallThoughItsStartIsRandom`.
- **Cost:** None.
