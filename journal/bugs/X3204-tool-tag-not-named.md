# X3204: Messages on llama.cpp says `end_turn` for a stop at some tools' tags (open)

- **Found by:** the second check of the fixes to the request path, on real llama.cpp.
- **How it showed:** A stop at `</tools>`, `</function>`, `</parameters>` or `<tool_response>` had no `stop_sequence`, though each came as plain text.
- **Cause:** [X2805's fix](X2805-template-tag-not-named.md) covered only tags with no known word.
- **Fix:** The tags of a list of tools are left to the engine only if a rendered turn has them.
- **Open:** `<tool_response>` is in a rendered turn, which does not show whether a parser removes it. Nor does the rule cover every tag: a template may ask for one only in its instructions, and a wrong guess would let the answer run past its stop.
- **Test:** `TestAStopStringThatTheEngineWouldHideIsNamedByItsPlace`, and `TestAStopAtTheTagOfAToolsResultIsNamed`, which is expected to fail.
- **Cost:** Two more requests, for such a stop sequence.
