# On llama.cpp, the stop sequences `</thinking>` and `</reasoning>` ended as `end_turn`

- **Found by:** the check of the fixes to answers.
- **How it showed:** The text stopped there, but `stop_sequence` was null.
- **Cause:** Any stop string with a word for thinking was left to the engine, which does not name it.
- **Fix:** Only tags that the template has, and the usual `<think>`, are left to it.
- **Test:** A case of `TestAStopStringThatTheEngineWouldHideIsNamedByItsPlace`.
- **Cost:** None.
