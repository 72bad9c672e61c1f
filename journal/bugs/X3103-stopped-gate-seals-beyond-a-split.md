# X3103: a gate that was heard to stop started again, and sealed beyond a split

**Found by** the second check of the fencing of rosters.

**How it showed.** 24 of 24 keys had two answers, for 20 s.

**Cause.** The gate voted for a router whose last plan was from before its stop. [X3102](X3102-excuses-that-outlived-their-grounds.md) has the mistake that it shares.

**Fix.** A gate that cannot vouch for a roster does not vote on a plan that is older than its start.

**Test.** `TestAKeyHasOneAnswerThroughAnyChangesOfTheGates`.

**Cost.** Such a gate waits for a router's next plan.
