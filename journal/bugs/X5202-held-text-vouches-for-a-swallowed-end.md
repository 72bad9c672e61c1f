# X5202: with `stop` and `logprobs`, a continuation whose end was swallowed passed as whole

- **Found by:** the check of [X4801](X4801-logprobs-ahead-of-their-text.md)'s fix, which it came with, on real processes and a mock of vLLM.
- **How it showed:** The mock's parser kept the last 40 tokens of a continuation. The client got 64 of 215 characters, and `finish_reason: stop`.
- **Cause:** Text that had waited for its step's end went out in the last chunk. The guards took it for the engine's own, and so saw no tokens after the last output.
- **The same elsewhere:** The guard was also off if all the text that came was part of the first token, which `stop` alone allows. Its count of 0 was taken for none.
- **Fix:** The guards use the count at which the engine sent its last output, and that is at least 1. The client now gets all 215 characters.
- **Test:** `TestAContinuationWhoseEndIsSwallowedIsNotWholeThoughItsTextWaitedForLogprobs`.
- **Cost:** None.
