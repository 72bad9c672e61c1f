# After a failover, a tool call could pass `max_tokens`

**Found by** the check of the fixes to the request path, by reading.

**How it showed.** With a cap of 5, a call whose last chunk had four tokens ended at 8.

**Cause.** An overlap's engine gets spare tokens. A chunk that passed the cap was dropped only if it was text.

**Fix.** Such a chunk is always dropped. If a call has begun, the answer ends there with `length`.

**Test.** `TestAnOverlapKeepsTheCapInAToolCall`.

**Cost.** The cut call lacks the part of that chunk that was within the cap.
