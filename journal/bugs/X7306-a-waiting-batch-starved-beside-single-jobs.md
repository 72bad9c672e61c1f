# X7306: a waiting batch starved beside keys that sent one job at a time

**Found by** a second check of 0.6.0's clients.

**How it showed.** Beside 24 tenants with one job each, a tenant with 200 got no answer at all.

**Cause.** A line that emptied forgot what it had been served, and came back at a mark that serving such lines never moved. A line that stayed was ahead of that mark for good.

**Fix.** The mark moves with all work, by an equal share of it. A line that empties is remembered while it is ahead.
A turn that finds no room still counts. Otherwise a key whose jobs fit nowhere would have every turn.

**Test.** `TestABatchGetsItsShareBesideKeysThatSendOneJobAtATime` (`core/attempt`), also with a new name for each single job.
