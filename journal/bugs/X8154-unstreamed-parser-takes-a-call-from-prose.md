# X8154: the unstreamed parser takes a call from prose

- **Found by:** a reading of vLLM 0.10.2's `llama3_json` parser, after [X8151's fix](X8151-call-among-prose-is-run.md).
- **How it showed:** On a mock engine with that parser's fault, swallowed output was drawn twice as `[Example, not to be run] {call}`. The client got the call and no text.
- **Cause:** Raw text that the gate cannot read is drawn again for the engine's parser. That one takes a call from anywhere and drops the prose, so its reply does not show that there was any.
- **Fix:** A reread asks for its token ids. If the stream had no call and the reply has only calls, the gate detokenizes those ids. The calls do not count if their JSON follows prose with no call's tag, or lies inside an object that is no call.
  The client then gets a raw draw of that kind as text, as the streaming parser would give it, or else another draw or an error. A call that a remark follows still counts, since the engine gives it in both modes.
- **Not taken:** Passing such raw text on with no parser's word. `phi4_mini_json` streams nothing and opens a call with a plain word, and `xlam` takes a block of JSON after prose, so right calls could become text.
- **Test:** `TestACallThatOnlyTheUnstreamedParserFindsAmongProseIsNoCall` and `TestAQuotedCallIsAnErrorWhereNoRawTextCanTakeItsPlace`, both seen to fail without the fix. `TestTheUnstreamedParsersCallStandsIfItsOutputOpensWithOne` holds what must still count. `TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly` has a quoted call on real vLLM.
- **Cost:** One `/detokenize` for such a reply, and the prompt's ids in each reread's. With an unknown field no raw text can be had, so an answer that only ever quotes a call fails. Behind a proxy that hides `/detokenize`, the parser's call stands.
