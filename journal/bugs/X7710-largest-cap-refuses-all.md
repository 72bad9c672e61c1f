# X7710: the largest `max_concurrent` refused every keyed request

**Found by** the second check of clients and connectors.

**How it showed.** A tenant with a cap of 2^63 - 1 got a 429 for a request with an idempotency key.

**Cause.** A router doubles the cap for what may be a repeat, which overflowed.

**Fix.** A cap counts as 2^29 at most.

**Test.** `TestTheLargestCapAdmitsAKeyedRequest` (`router`), which failed without the fix.

**Cost.** None.
