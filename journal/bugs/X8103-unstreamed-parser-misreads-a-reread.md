# X8103: a reread dropped a right call, or named another tool

- **Found by:** a check of clients and tool calls, on real vLLM 0.10.2.
- **How it showed:** With no fault, `llama3_json` streamed two right calls and the client got one. A call of `ask_approval` that quoted a call of `delete_file` became that call.
- **Cause:** The gate trusted the unstreamed parser, whose pattern stops at nested braces.
- **Fix:** That parser's calls count only if they begin with the stream's names, and have its arguments if those quote a call. Otherwise the gate reads the model's raw text. Its own reader at first had the same fault, and now takes only an outermost object that follows no prose. If the stream had no call, the raw text is read first, where the request allows that. Where it does not, [the reply's own tokens](X8154-unstreamed-parser-takes-a-call-from-prose.md) show a quoted call.
- **Test:** `TestCallsThatTheUnstreamedParserMisreadsAreReadFromTheRawText`, `TestOnlyAnOutermostObjectIsReadAsACall`, `TestAQuotedCallIsNoCall` and `TestACallThatSwallowedJSONQuotesIsNoCall`, all seen to fail without the fix.
- **Cost:** One more run of such calls. A sampled answer fails if each try calls other tools and no raw text can be read, as with an unknown field or calls in XML.
