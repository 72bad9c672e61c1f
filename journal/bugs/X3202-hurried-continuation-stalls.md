# X3202: a continuation that skipped its overlap stalled for the rest of the answer

- **Found by:** the second check of the fixes to the request path, on mocks with a tool parser like that for Llama 3.
- **How it showed:** With 13,000 tokens of prompt, a stream that broke just before a `{` paused for 8.1 s, the time of its last 400 tokens.
- **Cause:** [X2305's fix](X2305-tools-failover-reads-prompt-four-times.md) went on from the end first. The parser then sends nothing, which shows only at the finish.
- **Fix:** That fix is undone, and the pause is 0.1 s. One overlap first would have left the stall to any sampled answer that picks another word.
- **Test:** `TestALongContextTriesEveryOverlapIfItsEndGivesNoText`.
- **Cost:** X2305 was open again, until a call from the end got a deadline.
