# X4781: with `stop`, a move just after the reasoning loses logprobs and tokens

- **Found by:** random answers with a broken stream, on real processes and a mock that follows vLLM's source. Each case was then played on `cdc7b381` too.
- **How it showed:** With two tokens a step, `logprobs` lacked the first few tokens of the text and a space, and `usage` was 29 for 33. On `cdc7b381` it was 30, and tokens were described twice instead. With no `logprobs`, both gave 11 for 15 in another case.
- **Cause:** A step is taken to end a fixed number of characters after the text that has come. While `</think>` is among those that the engine holds, that is too far, since the parser takes it out. So later tokens' text is sent without their details or count.
- **Open:** No fix was tried. The tokens' own spellings would show where a step ends, but only with `logprobs`.
- **Test:** `TestAnAnswerThatMovesJustAfterItsReasoningHasAllItsTextDescribed` is expected to fail.
- **Fixed in 0.6.0:** Text with `logprobs` and `stop` is held until whole. See [continuing from token ids](../continuing-from-token-ids.md).
