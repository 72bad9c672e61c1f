# A request with its own prompt was continued as any other

**Found by** reading, from a lead of the request-path check.

**How it showed.** SGLang's `input_ids` replaces the messages, so the engine never sees the text that it is to continue. The client would get the answer's start twice.
A request's own `chat_template`, `prompt_embeds` or truncation can hide that text too.

**Cause.** The proof of continuation is of the engine's own template, and was trusted for these.

**Fix.** Such an answer is written afresh, and [held to the client's text](R1-sampled-answer-not-repeated.md).

**Test.** `TestAnAnswerWhoseRequestMakesItsOwnPromptIsWrittenAfresh`.

**Cost.** Its failover takes longer, and fails if it samples and offers tools.
