# X10410: a stop string matched the token that ends the turn

- **Found by:** a check of the fix of [X9703](X9703-text-before-a-call-loses-its-end.md), which caused it, on real vLLM 0.10.2 with `mistral`. No release had it.
- **How it showed:** In a stream with tools and `stop: ["end"]`, `Hello there.` came as `Hello there.<|im_`, and a whole call came cut, with `length`. With `<|im_end|>` as the string, Messages said `stop_sequence` for `end_turn`.
- **Cause:** With `include_stop_str_in_output` and special tokens on, vLLM looks for stop strings in the last token too.
- **Fix:** A string that has a tag of the vocabulary, or may end inside one, is left to the engine. Four common tokens that end a turn are still trimmed if the string is just that token, since clients often send those. A finish at that token's id then names no stop string.
- **Cost:** The strings that are left to the engine meet X9703 again, as in 0.6.0. If a model does not end its turn at one of those four tokens, and special tokens are on, a true stop there has no `stop_reason`.
- **Test:** `TestAStopStringThatMayEndInATagIsLeftToTheEngine` and `TestTheTokenThatEndsATurnIsNotTakenForAStopString`.
