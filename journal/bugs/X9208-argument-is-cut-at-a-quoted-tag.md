# X9208: an argument was cut at a closing tag that it quoted

- **Found by:** a check of clients, on real vLLM 0.10.2.
- **How it showed:** Under `qwen3_coder`, with no fault, a streamed call wrote `use ` for `use </tool_call> here`, in valid JSON. The engine's own stream has broken JSON.
- **Cause:** The unstreamed parser ends the call at that tag, and the gate trusted its arguments.
- **Fix:** If the stream's arguments had the tag, the gate detokenizes the reply. Its calls do not count if it has more such tags than they explain.
- **Test:** `TestNoCallIsTakenFromAParserThatEndsItAtAQuotedTag`, seen to fail without the fix.
- **Cost:** Such an answer ends in `answer_failed`, since the gate reads no XML. A request that is not streamed still gets the engine's own reply, with the cut argument.
