# X7709: a tenant's waiting jobs all took the priority of its latest

**Found by** the second check of clients and connectors.

**How it showed.** A tenant's high job started after all 60 of its low ones, which also passed another tenant's normal jobs.

**Cause.** A queue had one line for each key, in order of expiry, with the rank of its latest request. A gateway gives a priority with each request.

**Fix.** A key has a line for each rank.

**Test.** `TestEachOfATenantsJobsWaitsAtItsOwnPriority` (`attempt`), which failed without the fix.

**Cost.** After an edit of a key's priority, its jobs that already wait keep their place.
