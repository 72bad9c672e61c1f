# X7463: a sampled reread could add a call

- **Found by:** a reading of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** On a mock engine, an answer with silent tokens and no call got the call of another draw.
- **Cause:** Any call in a reread was taken for the silent tokens.
- **Fix:** A sampled reread's call must have as many tokens as those, or the run fails.
- **Test:** `TestAnotherDrawAddsNoCallToAnAnswerThatHadNone`, seen to fail without the fix.
- **Cost:** A swallowed call that is drawn again at another length fails its run. Another draw of just the same length still passes.
