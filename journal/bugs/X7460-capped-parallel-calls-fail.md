# X7460: a cap inside a second call failed the answer

- **Found by:** a test on real vLLM of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** The stream ended in `answer_failed`, not `length`, though its first call was right.
- **Cause:** A cut answer had no lost brace mended, and no way to be read again.
- **Fix:** It keeps the calls that the template proves, up to the token that opened the next, and drops the rest.
- **Test:** `TestAnAnswerThatIsCutOffKeepsJustItsProvedCalls`, seen to fail without the fix.
- **Cost:** A right call that cannot be proved is dropped. With `stream_unsafe` that answer still fails.
