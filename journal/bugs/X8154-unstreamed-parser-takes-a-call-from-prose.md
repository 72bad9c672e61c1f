# X8154: the unstreamed parser takes a call from prose

- **Found by:** a reading of vLLM 0.10.2's `llama3_json` parser, after [X8151's fix](X8151-call-among-prose-is-run.md).
- **How it showed:** On a mock engine with that parser's fault, swallowed output was drawn twice as `[Example, not to be run] {call}`. The client got the call and no text.
- **Cause:** Raw text that the gate cannot read is drawn again for the engine's parser. That one takes a call from anywhere and drops the prose, so its reply does not show that there was any.
- **Fix:** None has been tried. The gate could pass the raw text on as text, but would then lose a true call that a remark follows, which the engine gives in both modes.
- **Test:** `TestACallThatOnlyTheUnstreamedParserFindsAmongProseIsNoCall`, which is expected to fail.
