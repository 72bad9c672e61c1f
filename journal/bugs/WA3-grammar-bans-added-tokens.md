# WA3: the first fix for penalties kept a model from closing its thinking

- **Found by:** the check of this round's fixes for moves, on real vLLM 0.10.2.
- **How it showed:** After a move, 16 of 16 sampled answers with a penalty never wrote `</think>`.
- **Cause:** The repeat was held to the client's text by a regular expression that allows anything after it. vLLM's guidance backend still masks added tokens under any grammar.
- **Fix:** No grammar is used for a field's sake. An engine that continues nothing still gets one, as in 0.6.0.
- **Test:** `TestAfterARepeatDiffersOnlyAnAnswerWithNoRuleGoesOn`.
- **Cost:** Sampled text with `bad_words` or a budget for thinking does not stream, unless its client gives a seed.
