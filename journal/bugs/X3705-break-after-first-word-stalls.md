# X3705: a break after an answer's first word stalled for the rest of it

- **Found by:** the check of clients and connectors, on mocks with a tool parser like that for Llama 3.
- **How it showed:** With tools on offer, a stream broke between a code fence and its `{`. It paused for 8.1 s, and the rest was made twice.
- **Cause:** With no word to write again, the answer went on from its end, and [the parser's silence](X3202-hurried-continuation-stalls.md) showed only at the finish.
- **Fix:** That call has [the deadline for its first text](X2305-tools-failover-reads-prompt-four-times.md), and the answer is then written afresh. Doing so at once would make every such answer think again.
- **Test:** `TestAContinuationOfAFirstWordThatGivesNoTextIsWrittenAfreshAtOnce`.
- **Cost:** An engine that [passes its gap target](X4004-slow-step-makes-an-answer-think-again.md) before that text writes the answer afresh too.
