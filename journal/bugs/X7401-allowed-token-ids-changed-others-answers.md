# X7401: one request's `allowed_token_ids` changed other keys' answers

- **Found by** the comparison of moved answers, and then by clients that shared one real vLLM 0.10.2.
- **How it showed.** Beside four clients that sent the field, 81 of 89 greedy answers to four others were wrong, and had the allowed tokens. With no such field, none of 85 was.
- **Cause.** vLLM keeps a mask for each row of its batch. When it moves a request, it leaves the old row's mask set for the next request. When it swaps two, it copies one mask over the other.
- **Fix.** The field gets a 400. A large `logit_bias` in its place would be only nearly the same, and to run such a request alone would let one key empty an engine.
- **Like fields.** `logit_bias`, `bad_words`, `min_tokens` with `stop_token_ids`, the three penalties, `guided_regex`, and `seed` with `min_p`, `top_k` and `top_p` each changed none of 80 or more answers. Truncation is [X7402](X7402-truncation-failed-others-requests.md).
- **Test.** `TestNoMaskOfAllowedTokensReachesAnEngine` was seen to fail without the fix.
- **Cost.** Clients that used the field must change to `logit_bias` or a grammar.
