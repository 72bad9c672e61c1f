# X10411: under `qwen3_coder`, a stop string that ends in an inner tag failed the answer

- **Found by:** a check of the fix of [X9703](X9703-text-before-a-call-loses-its-end.md), which caused it, on real vLLM 0.10.2. No release had it.
- **How it showed:** A stream with a call and `stop: ["function>"]` or `["parameter>"]` ended in `answer_failed`, with `list index out of range`.
- **Cause:** vLLM fails if that parser gives arguments in the last step. Only strings with `</function` or `</parameter` were left to the engine, but others end in the same step.
- **Fix:** The rule of [X10410](X10410-stop-string-matches-the-end-of-turn.md) covers those two tags too.
- **Cost:** Such strings meet X9703 again, as in 0.6.0.
- **Test:** `TestAStopStringThatMayEndInATagIsLeftToTheEngine`.
