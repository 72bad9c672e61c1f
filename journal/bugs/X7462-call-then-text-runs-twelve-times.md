# X7462: a pythonic call before a sentence ran twelve times

- **Found by:** a test on real vLLM of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** The answer then ended in `answer_failed`.
- **Cause:** Neither the unstreamed parser nor the gate could read that text, so each way was tried twice.
- **Fix:** The gate reads a pythonic list itself. Rereads end once the same unreadable calls have come twice.
- **Test:** `TestAPythonicCallIsReadWhateverFollowsIt` and `TestRereadsEndOnceTheSameUnreadableCallHasComeTwice`, seen to fail without the fix.
- **Cost:** Such a call still runs twice.
