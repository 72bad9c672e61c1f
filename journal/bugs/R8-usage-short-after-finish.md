# `usage` is short if llama.cpp dies between its finish reason and its usage

**Found by** the request-path check, on real llama.cpp with its last events cut.

**How it showed.** `completion_tokens` was 28 for 32, and 4 for 7. The text was whole.

**Cause.** The tokens of a stop string, and the end-of-turn token, are counted only in the usage event. llama.cpp makes the two events together, so the window is very short.

**Tried.** Its `verbose` account has the count, but the build that the tests use ignores that field in a request. Without `include_usage` the count does come with the finish reason. That was not adopted: the usage event is what corrects the prompt's count where `timings` lack `cache_n`, so it would risk a common error to mend a rare one. Messages is no longer affected at a stop sequence, since the gate finds those itself.

**Fix.** [The finish is held back](R8-closing-count-lost.md) and made again. That now also holds on an engine with no running counts, for a `stream_unsafe` key, and where a proxy closes the stream cleanly with no `[DONE]`, if the engine has given counts or is vLLM, SGLang or llama.cpp. Another engine may give none, so its answer is then whole.

**Test.** `TestUsageIsWholeIfAnEngineDiesBeforeGivingIt`. Its earlier form never said that the stream had broken, and so could not tell that from an engine that gives no usage.

**Cost.** A `stream_unsafe` key's answer whose tool call has gone out ends in an error in that window, in place of a short count.
