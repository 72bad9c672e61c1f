# CU3: with no controller, a feed's ceiling or a cordon was lost

**Found by** the checks of 0.6.0's commands, power and operation.

**How it showed.** On simulated accelerators a feed drew up to 29% over its ceiling after a restart of all nodes, when silent machines came back, or when it had canaries. A restarted router sent work to a cordoned machine for 2 s.

**Cause.** A change of caps was no reason to save a plan. Plans said nothing of the caps of silent instances, nor of canaries under a scheduled ceiling. A router used its saved roster at once, but its saved plan only after 2 s.

**Fix.** A plan is saved when caps begin, and every 10 s while the saved one has any. Plans list silent instances on a feed that cannot run all of its own, and canaries that a scheduled ceiling has no power for. A router places requests by its saved plan from the start. It still waits 2 s before it reports any start by that plan, which a newer plan may have cancelled.

**Tests.** `TestAFeedsCapsAreSavedAsTheyComeAndGo` and `TestARouterFollowsItsSavedScheduleWhenEveryNodeHasRestarted` (`control/feed`), `TestASilentMachineComesBackCappedIfPlansStopUnderItsFeedsCeiling` (`core/planner`) and `TestAScheduledCeilingCapsACanaryWhenPlansStop` (`core/place`).

**Cost.** Returning machines are all capped until a controller is back, so the feed drew 20.3 kW of its 26. A router under a feed's ceiling writes one small file every 10 s.
