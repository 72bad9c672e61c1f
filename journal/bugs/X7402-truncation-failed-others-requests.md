# X7402: one request's truncation failed other keys' requests

- **Found by** the search for fields like [X7401](X7401-allowed-token-ids-changed-others-answers.md)'s, on real vLLM 0.10.2.
- **How it showed.** Beside four clients' completions with `truncate_prompt_tokens`, 597 of 1,869 valid chats got a 400, "Already borrowed". None of about 11,600 was seen to be truncated itself.
- **Cause.** Truncation is a setting of the one tokenizer that vLLM's endpoints use from several threads.
- **Fix.** That error comes before any work, so the gate sends the call again, up to 32 times in all.
- **Test.** `TestARequestIsNotFailedByAnothersUseOfTheTokenizer` was seen to fail without the fix.
- **Cost.** Each try has its prompt rendered again.
