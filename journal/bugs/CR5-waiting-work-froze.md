# CR5: waiting work froze after one oversized job, a renamed class or a dead pool

**Found by** the checks of 0.6.0 under stress and of its power.

**How it showed.** After a cut, jobs waited until their time ran out, at a site whose status was `normal`.

**Cause.** A job's whole estimate came out of the credit that all keys share, even past any context, and a rejection or a cancel gave none back. And a router took a plan that said nothing of its backlog for a new leader's, and waited without end. Plans say nothing of a class that has gone, or of a pool with no instance. Fixing that alone changed nothing after a rename, since gates refuse new work under a class's old name.

**Fix.** A job's size is held to the longest context. What a rejected or cancelled job left undone goes back to the credit, and comes out of the reported arrivals. The planner finds a renamed class by its alias, and a job takes its model's present class at its turn. With no command in force, a backlog waits 5 s for a plan that speaks of it, and then starts at the last plan's pace for catching up.
A bound on the debt was the other choice. It would have let large jobs that do run outpace a cut.

**Tests.** `TestWorkThatWasNeverDoneHoldsUpNoOtherJob`, `TestAJobThatLeavesUnstartedIsNoDemand`, `TestAWaitingJobFollowsAnEditOfItsClass` and `TestACutsBacklogStartsEvenIfNoPlanSpeaksOfItAgain` (`core/attempt`).

**Cost.** If no plan ever gave a pace, such a backlog starts as fast as there is room.
