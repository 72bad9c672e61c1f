# X8151: a call among prose reached the client as a bare call

- **Found by:** a reading of [X8103's fix](X8103-unstreamed-parser-misreads-a-reread.md), which caused it.
- **How it showed:** On a mock engine, swallowed output was drawn again as `{call} is what I will not send`. The client got the call and no text.
- **Cause:** The gate's reader ignored what followed a call, and took any closing bracket before it for a tag.
- **Fix:** If the stream had no call, the gate reads raw calls only where tags, fences and separators alone surround them.
- **Test:** `TestACallAmongProseIsNoCallUnlessOneWasStreamed`, seen to fail without the fix. `TestACallAmongTagsAndSeparatorsIsRead` holds the syntaxes that must still be read.
- **Cost:** Such output is drawn once more, for the engine's unstreamed parser. That parser's own fault is [X8154](X8154-unstreamed-parser-takes-a-call-from-prose.md).
