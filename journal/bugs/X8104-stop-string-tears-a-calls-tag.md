# X8104: a stop string put part of a call's tag into the text, and lost that call

- **Found by:** a check of clients and tool calls, on real vLLM 0.10.2.
- **How it showed:** With `hermes`, the client got `<tool_cal` as text. Of two sampled calls, the first then came as text too.
- **Cause:** vLLM's text trails by the stop string's length, so its parser gets the tag in parts and passes on all but the last. The reread went on from those.
- **Fix:** The gate keeps back the start of a known tag, and drops it if a call comes next. At first it did so only for the first choice, and also dropped a `[` that the stop string followed (`TestABracketJustBeforeAStopStringStaysInTheText`). A reread must also have [the stream's names](X8103-unstreamed-parser-misreads-a-reread.md), which covers other tags.
- **Test:** `TestAStopStringLetsNoPartOfACallsTagIntoTheText` and `TestAStopStringLetsNoPartOfACallsTagIntoALaterChoice`, both seen to fail without the fix. `TestAStreamedCallHasTheArgumentsThatItsModelWrote` has the case on real vLLM.
- **Cost:** With tools and a stop string, text that ends in `<` or `[` waits for its next token.
