# X2305: with tools on offer, a failover reads the prompt four times (open)

- **Found by:** a check of a record under faults. The engines were simulated.
- **How it showed:** A sampled chat of 10,000 tokens paused for 3.2 to 3.35 s, on engines with no prefix cache.
- **Cause:** [Three tries at writing a word again](R1-failover-at-brace.md) and a fourth call each read the whole context.
- **Tried:** Going on from the end as soon as another try would take the reading past 24,000 tokens. That [stalled other answers for far longer](X3202-hurried-continuation-stalls.md), and was undone.
- **Not tried:** The same with a deadline for the call's first text. It must allow for the reading, whose time only the gate can estimate.
- **Test:** `TestALongContextIsReadFewTimesBeforeItGoesOn`, expected to fail.
