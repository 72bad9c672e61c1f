# X2407: a cap inside a character failed a moved answer

- **Found by:** the check of clients and connectors, on real llama.cpp.
- **How it showed:** `max_tokens` fell inside an emoji's byte tokens, and the stream broke just before it. The answer ended in `answer_failed`.
- **Cause:** Tokens with no text were taken for text that a parser had swallowed.
- **Fix:** Once an overlap has been tried, up to three such tokens and `length` are an answer's end.
- **Test:** `TestACapInsideACharacterEndsAMovedAnswerForItsLength`.
- **Cost:** None.
