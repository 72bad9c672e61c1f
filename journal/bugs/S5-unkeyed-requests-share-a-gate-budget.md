# S5: at a gate, all requests with no idempotency key shared one API key's memory

**Found by** reading the journal of memory budgets.

**How it showed.** Only in the code, and then in a test: one API key's large bodies filled the share, and another key's were refused.

**Cause.** A gate told API keys apart by the last bytes of the idempotency key, which are zero without one.

**Fix.** It uses the tenant that every proposal already carries for sharing an overload.

**Test.** `TestOneKeysBodiesLeaveRoomForOthers`, whose proposals now have no idempotency key.

**Cost.** None.
