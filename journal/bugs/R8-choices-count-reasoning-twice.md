# Several choices had their reasoning counted twice

**Found by** the request-path check, on a mock.

**How it showed.** With `n: 3` and a failover, `reasoning_tokens` was 150 of 120 tokens, where 90 is right.

**Cause.** An event's id had the reasoning of all choices, though only the first is continued and the others think again.

**Fix.** The id has the first choice's alone, and each call is told how much of the earlier count was reasoning.

**Test.** `TestEachChoicesReasoningIsCountedOnce`.

**Cost.** None.
