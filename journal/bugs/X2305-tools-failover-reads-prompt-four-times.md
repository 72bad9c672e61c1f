# X2305: with tools on offer, a failover read the prompt four times

- **Found by:** a check of a record under faults. The engines were simulated.
- **How it showed:** A sampled chat of 10,000 tokens paused for 3.2 to 3.35 s, on engines with no prefix cache. It now pauses for 0.8 to 1.7 s.
- **Cause:** [Three tries at writing a word again](R1-failover-at-brace.md) and a fourth call each read the whole context.
- **Tried:** Going on from the end with no deadline. That [stalled other answers for far longer](X3202-hurried-continuation-stalls.md), and was undone.
- **Fix:** Past 6,000 tokens, one try is followed by a call from the end, which must not [fall silent](X4004-slow-step-makes-an-answer-think-again.md) between its first event and its first text. An engine sends that event once it has read the prompt, so no estimate of the reading is needed. Otherwise the other tries follow.
- **Test:** `TestALongContextIsReadFewTimesBeforeItGoesOn`, and `TestAContinuationThatAParserSwallowsIsGivenUpAtOnce`.
- **Cost:** If the first try gives another word and the rest opens with `{` or a call, there is one more reading than before, and about 1 s more.
