# X8153: a redraw of prose gave the model a second chance to call

- **Found by:** a reading of [X8103's fix](X8103-unstreamed-parser-misreads-a-reread.md), which caused it.
- **How it showed:** On a mock engine, swallowed output was drawn again as `I will not pay.`, and then a third time.
- **Cause:** Raw text with no call counted only if it was plain JSON, since no parser had seen it.
- **Fix:** A sampled draw also counts if it has no brace, opening bracket, `<` or backtick, since no call can open in it. Text with one of those may hold a call that only the engine can read, so it is still drawn again. The client gets one whole draw either way, but the odds of a call can shift.
- **Test:** `TestADrawOfProseGivesItsModelNoSecondChanceToCall`, seen to fail without the fix.
- **Cost:** None.
