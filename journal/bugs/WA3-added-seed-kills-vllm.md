# WA3: the first fix for penalties killed vLLM on a CPU

- **Found by:** the check of this round's fixes for moves, on real vLLM 0.10.2.
- **How it showed:** With no fault, a stream with a temperature, a presence penalty and a prompt of 3,000 tokens killed each engine that got it.
- **Cause:** The gate added a seed, so that a repeat would match. vLLM rewinds a seeded generator after each part of a long prompt, which its CPU generator cannot do.
- **Fix:** The gate adds no seed for a field's sake. Such an answer's repeat soon differs. A frequency penalty then goes on as a bias, and text under a rule such as `bad_words` is held back.
- **Test:** `TestAFieldThatAContinuationMayLoseHasTheAnswerWrittenAfresh`, `TestSampledTextIsHeldBackIfNoMoveCouldKeepItsRules`, `TestAFrequencyPenaltyGoesOnAsABias`.
- **Cost:** A sampled answer's presence penalty started again at a move, until [a later fix](WA3-sampled-move-loses-tokens-and-penalty.md).
