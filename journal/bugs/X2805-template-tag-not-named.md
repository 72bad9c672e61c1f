# X2805: Messages on llama.cpp said `end_turn` for a stop sequence anywhere in the template's source

- **Found by:** the check of the fixes to the request path, on real llama.cpp.
- **How it showed:** The template listed tools with `<description>`. A stop at `</description>` in plain text had no `stop_sequence`.
- **Cause:** [Any tag that the template has](X804-stop-at-markup-passed.md) was left to the engine, whether or not a parser removes it.
- **Fix:** The engine renders turns with reasoning, text and a call, and keeps only the tags that show there. If it will not render them, it keeps all as before.
- **Test:** `TestAStopStringThatTheEngineWouldHideIsNamedByItsPlace`.
- **Cost:** Two more requests, for a stop sequence that the template has and that has none of the known words.
