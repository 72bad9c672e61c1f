# Waiting jobs that fit nowhere starve lower priorities

**Found by** a check of X7709's fix, on mock engines.

**How it showed.** Six high-priority jobs each needed all 64 places of an engine that had one in use. Small low-priority jobs starved beside the idle places.

**Cause,** by reading. Each try that finds no room shrinks the queue's window, and higher priorities go first. A job rests for only 0.25 s, so a few use every turn that is left. In the unit test, where a try fails at once, the window settles at two turns a tick: ten such jobs starve nobody, and twelve starve all. Why six are enough for real processes has not been shown.

Since 5f7a9e36, a job that rests for want of its own key's memory also takes the turns of other keys' lower jobs, while one of those rests. That commit replaced the test of this with a weaker one.

**Fix** (`core/attempt/queue.go`). Each priority has a window of its own. A lower one gets turns in a tick if those above it have nothing left to try, or tried only jobs that have found no room three times.
The credit that such a job is charged does not hold lower ones up, since it will probably come back. A job that lacks its key's memory is marked again, and takes no other key's turn.

With 6 or 40 jobs that fit nowhere, the check's 200 small jobs are all served in 7.5 s.

**Tests** (`attempt`). `TestManyHigherJobsThatFitNowhereLeaveLowerOnesTurns` and `TestAJobThatLacksItsKeysMemoryTakesNoOtherKeysTurn` were expected to fail, and now pass.
`TestJobsThatNoGateTakesLeaveTheRoomAndThePowerToLowerOnes` failed without the fix. `TestLowerJobsTakeNoRoomThatAHigherBacklogCouldUse` guards the other side.

**Cost.** Beside many jobs that fit nowhere, lower ones that fill the pool run in waves: 7.5 s in place of 4.6.
Within one key and priority the order stands, so a dozen jobs that fit nowhere still hold up that key's later ones.

The first fix starved large jobs of a high priority, which is [X8505](X8505-small-jobs-starved-large-higher-ones.md).
