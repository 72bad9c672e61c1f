# `return_progress` made `usage.prompt_tokens` wrong

**Found by** the request-path check, on real llama.cpp.

**How it showed.** With no fault, prompts of 385 tokens were reported as 2 to 64.

**Cause.** llama.cpp's progress events count only the part of the prompt that it has read, and the gate kept the first count above 0.

**Fix.** A progress event counts by its `total`, and a fresh answer's closing `usage` replaces any earlier count.

**Test.** `TestAPromptThatIsStillBeingReadIsCountedWhole`.

**Cost.** None.
