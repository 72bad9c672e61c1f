# X4801: with `stop`, a failover on vLLM repeated tokens in `logprobs` and `token_ids`

- **Found by:** the last check of the request path, on a mock that follows vLLM's source.
- **How it showed:** The text was right, but three tokens were described twice, and there were 16 ids for 13 tokens.
- **Cause:** vLLM describes a token at once, and holds its text back by the length of a stop string. Only the count was kept in step, so the next engine described the tokens again whose text had not come.
- **Fix:** On such an engine a step's details wait for its text, and its text waits until it is whole. A move thus falls between tokens. Holding only the details would leave out a token whose text had come in part.
- **Test:** `TestTokensThatAnEngineHoldsBackForAStopStringAreDescribedOnce`.
- **Cost:** With `stop` and such details, the first text comes later by the stop string's length, and later text by up to one token. Where a parser takes out a tag, such as `</think>`, the next few steps are aligned only roughly.
