# CU2: a batch that could wait woke a capped feed, or ended a cut that had no controller

**Found by** the check of 0.6.0's power.

**How it showed.** On simulated accelerators, 1,500 jobs took a feed to over 34 kW against 26. With no controller they turned a cut of 13 kW into a rise of 6.

**Cause.** Placement offered capped instances to any request with no other room, and the planner counted them as room for a backlog. With no plans, a cut that needed no waiting paced nothing.

**Fix.** A request that can be queued passes over capped instances. In a pool that has any, jobs wait until a plan has weighed them, as in a cut. With no plans, a schedule that closes instances for a command starts jobs no faster than they came when it was made.
Passing over capped instances, with the smaller room, left the feed at 30.6 kW. Pacing too gave 25.4. The cut held 10.5 kW of 8. Each figure is from one run.

**Tests.** `TestARequestThatCanWaitWakesNoCappedInstance` (`core/place`), `TestJobsArePacedFromTheFirstAtAFeedsCeiling` (`core/planner`) and `TestWithNoControllerANewBatchWaitsOutACut` (`core/attempt`).

**Cost.** With no controller, new jobs may wait for the whole cut. A batch that comes in the 2 s after plans stop still goes by the last plan.
