# X7463: a sampled reread could add a call

- **Found by:** a reading of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** On a mock engine, an answer with silent tokens and no call got the call of another draw.
- **Cause:** Any call in a reread was taken for the silent tokens.
- **Fix:** A first fix took a call only if it had as many tokens as those. But the run that it failed was made again, with the same odds of a call. Now [one whole draw](../checking-streamed-calls.md#the-decision) replaces the silent tokens, with the exception that [X8153](X8153-prose-redraw-is-turned-down.md) gives.
- **Test:** `TestSwallowedOutputGivesWayToOneWholeDraw`, seen to fail with the first fix.
- **Cost:** As after any failure, the client gets another draw than the one that it never saw. vLLM 0.10.2 gives no means to read that one: `serving_chat.py` skips a swallowed step before it makes a chunk.
