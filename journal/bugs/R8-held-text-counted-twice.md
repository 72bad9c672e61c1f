# After a failover on vLLM, a request with `stop` counted tokens twice

**Found by** reading vLLM's source, and shown on a mock that follows it.

**How it showed.** With a stop string of 21 characters and `max_tokens` 30, a moved answer had 27 tokens, and `usage` said 30.

**Cause.** vLLM holds back one character less than the longest stop string, but counts tokens as it makes them. The next engine made the held ones again.

**Fix.** The gate counts a token once all its text has come (`serve/chat/lag.go`). It does so only on an engine that one more request of its proof has seen hold text back, since the simulator calls itself vLLM and does not.
Asking for the stop string in the output, and cutting it at the gate, was rejected: the engine's parsers would see it.

**Test.** `TestTokensThatAnEngineHoldsBackForAStopStringCountOnce`, `TestAnEngineIsSeenToHoldTextBackForAStopString`. No real vLLM was run.

**Cost.** Eight tokens when an engine comes up. Nothing shows where the tokens of a call's first held characters part. So a count can be a token out if the answer moves there,
or if [a word is written again](R1-failover-at-brace.md), as in 4 of the test's 36 cases with tools.

**On llama.cpp** the same happened if a stop string began inside a token, and the stream broke after the text before it: 8 tokens for 6, on the real engine. That event's count has the whole string.
A text event that counts several tokens now waits for the next text or the closing count, if the request has `stop`: `TestLlamaCppsTextBeforeAStopStringComesOnlyWithItsEnd`.
