# After a very quick restore, a running cut began again

**Found by** a check of the operator's tools, once, and then in a test of the control loop.

**How it showed.** The backup had the cut as scheduled. The restored leader started it afresh, 15 s late, with a baseline from a site that was already cut.

**Cause.** A start is no operator's change, so the plan lacked none. Gates told of their starts only after 0.6 s with no plan, or after a recovery.

**Fix.** A gate also tells of them when a new leader's plan lacks one, or has it later. The earlier start and its baseline then stand, as after any slower restore.

**Test.** `TestACutKeepsItsFirstBaselineThoughARestoreLeavesNoGapInPlans`, which was seen to fail without the fix. The first sighting left no record, so this cause is the likeliest, and not certain.

**Cost.** None.
