# A closed key table opened late

**Found by** `TestASiteRollsFromTheLastReleaseUnderLoadInACut`, on a host that was short of CPU.

**How it showed.** Callers' keys were still refused 135 s after the last router of 0.5.0 had stopped. The controllers had had an election in that time.

**Cause.** A new leader did not know when an old router was last heard, and began the 2 minutes again. The first guess was slow ticks. That is a second cause, though not that run's: each tick waited a second after the last was written, so syncs of 100 ms added 12 s.

**Fix.** Each plan carries that count, and a leader that follows within 10 s goes on from it. While the table is closed, its ticks keep to a schedule. An open table's must not, since a quick tick would shorten a new record's time.

**Tests.** `TestAnElectionDoesNotBeginTheHoldOfCallersKeysAgain`, `TestAClosedTableOpensOnTimeOnSlowDisks`.

**Cost.** One more number in a new leader's plans for 130 s.
