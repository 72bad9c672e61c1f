# X4782: a move inside a step counts its tokens by estimate

- **Found by:** random answers with a broken stream, on real processes and a mock that follows vLLM's source. Each case was then played on `cdc7b381` too.
- **How it showed:** With `stop`, an answer capped at 7 tokens had 9, and `usage` said 7. With two tokens a step, `usage` was 10 for 11. `cdc7b381` gave the same.
- **Cause:** A step's tokens are taken to be of one length. The first steps, whose text is all held back, count as one.
- **Open:** No fix was tried. An exact count needs the engine's tokenizer, or `logprobs`.
- **Test:** `TestShortTokensThatWereHeldBackAllCountTowardsTheCap` is expected to fail.
- **Fixed in 0.6.0:** Text is sent in whole steps, whose counts are known. See [continuing from token ids](../continuing-from-token-ids.md).
