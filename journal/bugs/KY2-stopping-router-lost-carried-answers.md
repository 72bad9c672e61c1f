# A stopping router lost the answers that it carried

**Found by** the checks of 0.6.0's records and deployments, with simulated accelerators.

**How it showed.** Routers and gates rolled together, and 1 to 13 of 900 finished keys then got `answer_failed`. If the table had no quorum, all of the gate's did. Another gate had their text.

**Cause.** Only the carrier's memory knew the heir until the table was told, and a router did not wait for its carriers before it exited.

**Fix.** A drained router takes no more answers, and gives those that it has a second. It tells the gate `Kept` for none that it gives up. A repeat that misses a finished answer asks the key's heirs, which every router ranks alike, and its `Finish` mends the record.

**What was not done.** The gate could stay until the table has each answer. With no quorum that would hold every restart until its supervisor killed it, and lose the answers then. The search needs no surviving process, so it also covers a carrier that is killed.

**Test.** `TestAnAnswerIsFoundThoughItsCarrierStoppedBeforeItCouldTellTheTable`.

**Cost.** A repeat whose answer has died with its gate asks up to 64 gates, and again each 5 s while it waits.
