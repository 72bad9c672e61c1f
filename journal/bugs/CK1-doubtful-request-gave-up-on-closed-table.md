# A request that may have started gave up on a closed key table

**Found by** CI, in one run of two of `TestASiteRollsFromTheLastReleaseUnderLoadInACut`.

**How it showed.** One request of 2,322 got a 502, "which may have started", as the first router was replaced. It had a caller's key.

**Cause.** From reading, since the run kept no trace: its first try broke on a connection of the stopping router, so `resume` could no longer pass on a refusal. The next router said that the table was closed, as it is for 2 minutes in an upgrade from 0.5.0. `resume` counted that against its 30 s of patience.

**Fix.** A miss whose reason is the key table uses no patience. The request gets its answer when the table opens. Passing on the 503 was not an option: it says that no work has started, which nobody knew.

**Test.** `TestARequestThatMayHaveStartedWaitsForTheKeyTable`.

**Cost.** While the table is out, such a request waits until its caller's own deadline.
