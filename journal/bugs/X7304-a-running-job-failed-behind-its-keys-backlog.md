# X7304: a running job failed behind its key's backlog

**Found by** a second check of 0.6.0's clients.

**How it showed.** A job lost its router. At the other, its key's share of the memory for waiting was full, so its repeat was refused until the client gave up.

**Cause.** A repeat needed a place in that memory like any new job.

**Fix.** A repeat that finds none waits in its key's memory for open requests. Letting it overdraw the waiting budget would have let a header take other keys' parts.
That alone left the repeat waiting for minutes: a job that found no room rested, and its key's later jobs took the room meanwhile. So a turn now goes to the key's oldest resting job that is not much larger.

**Tests.** `TestARepeatedJobWaitsThoughItsKeysBacklogIsFull` (`serve/router`) and `TestRoomInAFullPoolGoesToAKeysOldestJob` (`core/attempt`).
