# X4801: with `stop`, a failover on vLLM repeated tokens in `logprobs` and `token_ids`

- **Found by:** the last check of the request path, on a mock that follows vLLM's source.
- **How it showed:** The text was right, but three tokens were described twice, and there were 16 ids for 13 tokens.
- **Cause:** vLLM describes a token at once, and holds its text back by the length of a stop string. Only the count was kept in step, so the next engine described the tokens again whose text had not come.
- **Fix:** On such an engine a step's details wait for its text, and its text waits until it is whole. A move thus falls between tokens. Holding only the details would leave out a token whose text had come in part.
- **Test:** `TestTokensThatAnEngineHoldsBackForAStopStringAreDescribedOnce`.
- **Cost:** With `stop` and such details, the first text comes later by the stop string's length, and later text by up to one token. Where a parser takes out a tag, such as `</think>`, the next few steps are aligned only roughly.
- **Left:** [X4781](X4781-move-just-after-reasoning-loses-logprobs.md) is that rough part. The fix also caused [X5202](X5202-held-text-vouches-for-a-swallowed-end.md).
- **The engine's own gap:** After a move, `logprobs` can lack a `<tool_call>` that `cdc7b381` had. The mock sends no chunk for a step that its parser swallows, so it describes that tag only if held text comes with it, which none does in the next run. With no `stop` it never does. When it sent every chunk, the 31 such cases were all right, and all wrong on `cdc7b381`.
