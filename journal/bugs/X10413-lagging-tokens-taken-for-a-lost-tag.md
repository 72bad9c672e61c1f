# X10413: tokens that only lag are taken for a lost `</think>` (open)

- **Found by:** the check of X10412's fix, on real vLLM 0.10.2 with `qwen3_coder`. [X9701](X9701-prefill-that-opens-thinking-does-not-move-whole.md)'s fix made it.
- **How it shows:** A stream has tools, a prefill of `<think>` and the stop string `end`, which is never met. No text comes until the end. With `stream_unsafe`, one break of a sampled answer gives `answer_failed`. 0.6.0 streams it and moves it whole.
- **Cause:** While the first tokens' text lags, that parser sends no event. The gate sees tokens with no ids, as it does when a reasoning parser swallows the closing tag.
- **Why it stays:** No fix was built. To overlook such tokens while text lags would also overlook a tag that was really swallowed, which is X9701's wrong answer. Holding back is the safe side.
- **Test:** `TestTokensThatOnlyLagAreNotTakenForALostClosingTag`, expected to fail.
