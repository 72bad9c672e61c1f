# X109: machines that could take nothing over counted as room for a loss

**Found by** the check of the core under faults.

**How it showed.** With 8 of 12 machines cordoned, or without the adapter, the other four filled 56 of their 64 places. When one died, 8 answers stalled for 15 s. A site of just those four fills 48.

**Cause.** Each instance keeps room for its share of the largest machine. The router divided that machine among all of the pool's instances in the roster.

**Fix.** It counts only those that could take this request over: not down or cordoned, and with its model, revision, adapter and a context long enough for its prompt (`core/place/heirs.go`). The four now fill 48 places, and the longest gap is 0.2 s.

**Test.** `TestOnlyInstancesThatCouldTakeAnAnswerOverAreRoomForALoss` (`core/place`).

**Cost.** A pool with few usable machines refuses sooner, as a site of that size always did. That includes a small site while one of its machines is down.
