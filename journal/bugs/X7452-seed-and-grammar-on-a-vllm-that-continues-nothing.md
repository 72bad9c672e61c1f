# X7452: a vLLM that continues nothing gets a seed, and a grammar inside thinking

- **Found by:** a reading of the first fixes for moves.
- **How it showed:** Its streams had an added seed, which [ends vLLM on a CPU](WA3-added-seed-kills-vllm.md). A repeat could get a grammar that [bans the closing tag](WA3-grammar-bans-added-tokens.md).
- **Cause:** Those fixes left this way as it was.
- **Fix:** vLLM gets no seed where a grammar can hold the repeat. It gets no grammar while the client's text has an open thinking tag, so that move is a clear error. After that tag, a grammar still bans added tokens from the rest of the text.
- **Test:** `TestAVLLMThatContinuesNothingGetsNoSeedAndNoGrammarInsideThinking`, with a mock engine. It was seen to fail without the fix.
- **Cost:** Such a sampled answer always needs the grammar, so one more call.
