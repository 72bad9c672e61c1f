# Status said `shedding` past a deadline, after a wait for a leader

**Found by** the random fault schedules (930225). All figures are from simulated accelerators.

**How it showed.** The controllers were paused when a command was sent. 10 s after its first try the cut was 39 of 48 kW, and status was not `short`.

**Cause.** The planner allows for such a wait only if it has just taken over from an old memory. A leader that resumed, or that took over from a stand-in of a moment, saw no gap.

**Fix.** A pause counts as a gap, and a planner that has only just begun hands its gap on.

**Test.** `TestTheWaitForALeaderCountsTowardACutsDeadline`.

**Cost.** A command that is first sent just after an outage may be called `short` though it will be on time.

**Still open.** Schedule 820246, with two changes of leader, says `shedding` at 42.8 kW where 43.2 is due.
A command that waited also takes its baseline when it is recorded. If traffic has just jumped, that is higher than at the first try, and status is high by as much: 6 kW on 930413 and 44 on 820021.
The command would have to carry the time of its first try. `TestACommandThatWaitsForALeaderKeepsTheBaselineOfItsFirstTry` is expected to fail.
For the same reason, the time that a slow disk takes to record a command is not counted (1040679, `TestASlowDisksDelayCountsTowardTheDeadline`).
