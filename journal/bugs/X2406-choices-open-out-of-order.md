# X2406: after a failover with three choices, openai-python's `stream()` crashed

- **Found by:** the check of clients and connectors, on real llama.cpp.
- **Cause:** llama.cpp opens its first choice last, so the third came before the second. The SDK adds choices to a list as they come.
- **Fix:** A choice that a later one overtakes gets an empty chunk first.
- **Test:** `TestChoicesOpenInOrderAfterAFailover`.
- **Cost:** None.
