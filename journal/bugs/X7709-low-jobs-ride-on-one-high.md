# X7709: a tenant's waiting jobs all took the priority of its latest

**Found by** the second check of clients and connectors.

**How it showed.** A tenant's high job started after all 60 of its low ones, which also passed another tenant's normal jobs.

**Cause.** A queue had one line for each key, in order of expiry, with the rank of its latest request. A gateway gives a priority with each request.

**Fix.** A key has a line for each rank. With that alone the high job still took 8.6 s in one run of two: a job that finds the pool full rests for 0.25 s, while lower ones take the room that comes free. Letting it take the turn of a lower job of its own size did not help (1.8 to 13 s), since sizes differ. So it takes any lower job's turn while one of those rests too. Once they stop resting they have turns again, so one job that fits nowhere starves nobody. [Several do](X7714-unfit-jobs-stall-the-queue.md).

**Test.** `TestEachOfATenantsJobsWaitsAtItsOwnPriority` and `TestRoomInAFullPoolGoesToTheHighestPriority` (`attempt`). Both failed without the fix.

**Cost.** After an edit of a key's priority, its jobs that already wait keep their place.
