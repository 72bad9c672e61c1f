# Waiting jobs that fit nowhere starve lower priorities

**Found by** a check of X7709's fix, on mock engines.

**How it showed.** Six high-priority jobs each needed all 64 places of an engine that had one in use. Small low-priority jobs starved beside the idle places.

**Cause,** by reading. Each try that finds no room shrinks the queue's window, and higher priorities go first. A job rests for only 0.25 s, so a few use every turn that is left. In the unit test, where a try fails at once, the window settles at two turns a tick: ten such jobs starve nobody, and twelve starve all. Why six are enough for real processes has not been shown.

Since 5f7a9e36, a job that rests for want of its own key's memory also takes the turns of other keys' lower jobs, while one of those rests. That commit replaced the test of this with a weaker one. The test is back, with the same assertion.

**Fix.** None has been tried yet. The bug is open.

**Tests,** both expected to fail: `TestManyHigherJobsThatFitNowhereLeaveLowerOnesTurns` and `TestAJobThatLacksItsKeysMemoryTakesNoOtherKeysTurn` (`attempt`). `TestHigherJobsThatFitNowhereLeaveLowerOnesTurns` fails if ten such jobs become enough.
