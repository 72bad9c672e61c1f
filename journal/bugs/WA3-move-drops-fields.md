# WA3: a move drops banned words, a schema, a seed or a penalty

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs. The survey of public bug reports found `bad_words` too.
- **How it showed:** A banned word came 18 to 22 times in 200. A seeded answer matched its engine's for 14 words. Output under the schema `{}` was invalid JSON.
- **Cause:** Every field was passed to the continuation, on trust. vLLM's completions have no `bad_words`, and seeds, penalties and grammars start again with an engine's own output. `{}` was taken for a field that is switched off.
- **Fix:** Only listed fields may be continued. Any other, known or not, has the answer written afresh by the call that began it: see [the rule for moves](../moves-that-keep-everything.md). Any schema is a constraint.
- **Test:** `TestAFieldThatAContinuationMayLoseHasTheAnswerWrittenAfresh`, `TestAfterARepeatDiffersOnlyAnAnswerWithNoRuleGoesOn`, `TestOutputUnderTheEmptySchemaIsHeldBack`.
- **Cost:** Such an answer pauses for as long as its text took. With `bad_words` or a budget for thinking, sampled text is held back, and a greedy or seeded answer fails if its repeat differs.
