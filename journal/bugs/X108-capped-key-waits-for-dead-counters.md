# X108: a capped key was late on every request while machines were dark

**Found by** the check of the core under faults.

**How it showed.** With four silent gates ranked above its counters, a key with `max_concurrent` got its first token after 0.62 s on an idle site.

**Cause.** The router asked gates for a place although it knew them to be down.

**Fix.** It passes over them.

**Tests.** `TestACappedKeyDoesNotWaitForCountersThatAreKnownToBeDown` (`serve/router`).

**Cost.** None.
