# A grammar bound the thinking, and not the text (partly open)

- **Found by:** the check of the fixes to answers.
- **How it showed:** On real llama.cpp, a thinking model's sampled answer that had to be written afresh ended in `answer_failed`.
- **Cause:** llama.cpp applies a grammar from the first token, which lay inside the thinking.
- **Fix:** A bound call switches thinking off. A template with no switch depends on [the seed](R1-sampled-answer-not-repeated.md). Taking its output for text was rejected, since the rest would be thinking, and a grammar that closes the thinking needs each model's tag.
- **Test:** The mock in the tests of `serve/router` takes a grammar only with thinking off. No real model with a switch was run.
- **Cost:** The rest of such an answer is written without thinking.
