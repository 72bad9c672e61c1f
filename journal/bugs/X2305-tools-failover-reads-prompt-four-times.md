# X2305: with tools on offer, a failover read the prompt four times

- **Found by:** a check of a record under faults. The engines were simulated.
- **How it showed:** A sampled chat of 10,000 tokens paused for 3.2 to 3.35 s, on engines with no prefix cache.
- **Cause:** [Three tries at writing a word again](R1-failover-at-brace.md) and a fourth call each read the whole context.
- **Fix:** The answer goes on from its end as soon as another try would take the reading past 24,000 tokens. The tries that are left follow only if that opens with no text.
- **Test:** `TestALongContextIsReadFewTimesBeforeItGoesOn`.
- **Cost:** A call that opens such a continuation is made twice, on an engine not yet seen to find one after text.
