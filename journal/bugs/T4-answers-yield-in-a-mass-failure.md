# T4: moved answers yielded to each other while half of their pool was gone

**Found by** the project's own drills. The engines are simulated.

**How it showed.** `faults/peak-with-faults` at a fiftieth kills 10 of 20 machines in a cut. On seeds 18 and 20, 12 and 32 answers had gaps of up to 3.3 s.

**Cause.** In a cut a short context [yields](../moving-answers.md) up to 0.8 s, so that long answers are packed first. That assumes an empty instance to fall back on. Here every survivor had 2.2 s to read, and began 0.8 s late.

**Fix.** After 0.1 s an answer looks at how much of its pool has failed, and stops yielding if that is over a fifth (`core/attempt/gap.go`).

That showed a needless refusal on seed 18. A router that was cut off from the controllers fell behind as the machines died, and 40 idle instances refused its overflow as stale.
A last resort may now trail by 3 s of plans, not 0.4 s (`core/admit/account.go`).

**Tests.** `TestASmallFleetInACutTakesOverHalfOfItsMachinesInTime` (`lab/virtual`), `TestNoAnswerYieldsOnceMuchOfItsPoolHasFailed` (`core/attempt`) and `TestAClosedInstanceTakesALastResortFromARouterThatHasJustLostItsPlans` (`core/admit`).

**Cost.** After so large a failure, answers are packed less well. A router that has lost its plans can wake instances for 3 s.
