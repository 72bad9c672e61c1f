# Status said `shedding` past a deadline, after a wait for a leader

**Found by** the random fault schedules (930225). All figures are from simulated accelerators.

**How it showed.** The controllers were paused when a command was sent. 10 s after its first try the cut was 39 of 48 kW, and status was not `short`.

**Cause.** The planner allows for such a wait only if it has just taken over from an old memory. A leader that resumed, or that took over from a stand-in of a moment, saw no gap.

**Fix.** A pause counts as a gap, and a planner that has only just begun hands its gap on.

**Test.** `TestTheWaitForALeaderCountsTowardACutsDeadline`.

**Cost.** A command that is first sent just after an outage may be called `short` though it will be on time.

## The baseline of the first try

A command that waited also took its baseline when it was recorded. After a jump in traffic, status was high by 6 kW on 930413 and 44 on 820021. Nor was a slow disk's time counted (1040679).

**Fix.** Each hop sends the age of the call, so no clocks need agree. The leader ends the baseline's window at the first try, and the command keeps the wait for its deadline and its report. The hold is not shortened. The guess above stays, for callers that send no age.

**Tests.** `TestAWaitForALeaderDoesNotRaiseABaseline`, `TestASlowDisksDelayCountsTowardTheDeadline` and `TestACommandCarriesTheTimeOfItsFirstTry`.

**Cost.** A command that has waited most of 10 s is `short` until it is delivered.

**Still open.** In `TestACommandThatWaitsForALeaderKeepsTheBaselineOfItsFirstTry`, status was 8 to 9 kW high on all 8 seeds. It is now from 0.6 kW low to 0.7 high, and with no wait at all it is from 0.2 low to 0.9 high.
But the cut at 10 s is only 3 to 10 kW, and the scorer allows 5% of that with no floor for the meter's noise, so 3 seeds still fail. Ending the window between two entries gained 0.2 kW at most.
