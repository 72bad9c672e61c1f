# X7460: a cap inside a second call failed the answer

- **Found by:** a test on real vLLM of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** The stream ended in `answer_failed`, not `length`, though its first call was right.
- **Cause:** A cut answer had no lost brace mended, and no way to be read again.
- **Fix:** Its calls are proved up to the token that opened the last. If that fails, it is asked for again with the same cap. A first fix dropped the unproved calls.
- **Test:** `TestAnAnswerThatIsCutOffKeepsEveryWholeCall` and `TestAPythonicListThatWasCutOffKeepsItsWholeCalls`, both seen to fail with the first fix. `TestAStreamedCallHasTheArgumentsThatItsModelWrote` has the case on real vLLM.
- **Cost:** Such calls are written twice. With `stream_unsafe` the answer fails if they then differ.
