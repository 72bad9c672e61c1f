# A `truncate_prompt_tokens` that was never reached stalled a moved answer

- **Found by:** the check of the fixes to answers.
- **How it showed:** On real llama.cpp, the gap after a kill was 8.3 s, against 0.2 s in 0.4.0.
- **Cause:** The fix for truncated prompts had every such request's answer written afresh.
- **Fix:** It is continued unless its prompt and text, with a quarter to spare, could reach the limit. The gap is 0.3 s.
- **Test:** `TestALimitOnThePromptThatIsFarOffDoesNotKeepAnAnswerFromBeingContinued`.
- **Cost:** None.
