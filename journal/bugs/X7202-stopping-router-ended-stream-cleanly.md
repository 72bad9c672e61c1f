# A stopping router ended half a stream cleanly

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** A router reached `--drain-timeout` while a held-back call waited for memory. The stream ended with no `[DONE]` and no error, and was logged as completed.

**Cause.** `delivered` meant that the last piece had been written, and was read as if that were the final one.

**Fix.** Only the final piece sets it.

**Test.** `TestAStreamThatWaitsForMemoryAsItsRouterStopsEndsInAnError`.

**Cost.** None.
