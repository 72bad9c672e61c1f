# X4783: a tag that shares a step with text counts twice after a move

- **Found by:** random answers with a broken stream, on real processes and a mock that follows vLLM's source. Each case was then played on `cdc7b381` too.
- **How it showed:** With two tokens a step, `logprobs` had `<tool_call>` twice, and `usage` was 20 for 19. `cdc7b381` gave the same.
- **Cause:** The chunk's text is sent with all of its details and count. The next engine goes on from the text, and writes the tag again.
- **Open:** No fix was tried.
- **Test:** `TestATagThatSharedAStepWithTextIsDescribedAndCountedOnce` is expected to fail.
- **Fixed in 0.6.0:** The event id has both bounds of the count, and text with `logprobs` and tools is held until whole. See [continuing from token ids](../continuing-from-token-ids.md).
