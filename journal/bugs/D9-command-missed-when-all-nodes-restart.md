# A command was `missed` if every node restarted with no controller up

**Found by** the project's own journal.

**How it showed.** A cut was scheduled, the controllers were killed, and the router and the gates restarted. On simulated accelerators the site stayed at 32 kW throughout, and the command was `missed`.

**Cause.** Only plans carried the schedule, and nodes held them in memory.

**Fix.** A router saves its plan when operators change something, and every 10 s while there is a schedule. If it gets no plan in its first 2 s, it follows the saved one, cordons included. That plan has no version, so any other replaces it.
It reports what it started. Without that, a leader that returned in mid-cut would take a new baseline from the lowered power, and cut twice. In the same trial the cut is now delivered, and recorded as `completed`.

**Test.** `TestARouterFollowsItsSavedScheduleWhenEveryNodeHasRestarted` in `control/feed`, and `TestWhatARouterDeliveredFromItsDiskIsRecorded` in `core/loop`.

**Cost.** One small synced file, off the path of requests. A router with no data directory is not helped. One that was down when a command was cancelled delivers it, if it returns to no controller and no gate with a plan.
