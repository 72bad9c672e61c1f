# After a failover, a cap in a tool call's opening failed the answer

- **Found by:** the check of the fixes to answers.
- **How it showed:** On real llama.cpp, `max_tokens` that fell in the tokens before a call is shown ended in `answer_failed` in every run.
- **Cause:** The chunk that passed the cap was dropped, and the engine asked for just the tokens that were left. Its parser hid those, which looked like swallowed text.
- **Fix:** If that chunk has no text, and opens a call or finishes, the answer ends there with `length`.
- **Test:** `TestACapInTheHiddenOpeningOfACallEndsAMovedAnswerForItsLength`.
- **Cost:** None.
