# With moderately slow disks no leader was ever elected

**Found by** the check of the core under faults.

**How it showed.** With syncs of 60 ms or more, of which status does not warn, a site that lost its leader never had another. One slow follower was enough.

**Cause.** An election was given 0.2 to 0.4 s. A voter made three writes, of two syncs each, before it replied, and by then the candidate had begun the next term.

**Fix.** A vote takes one write, of the term. The election timeout grows by four times the write time of the member, or of the quickest quorum if that is longer. A member that was asked for its vote does not campaign for that long either, and a candidate asks a slow voter again.
Doubling the timeout after each failure was rejected: a long partition would then slow the election that follows it.

**Test.** `TestSlowDisksStillElectALeader` in `control/api`, with writes of 0.12 to 2.5 s.

**Cost.** None with quick disks, where it adds a few milliseconds.
