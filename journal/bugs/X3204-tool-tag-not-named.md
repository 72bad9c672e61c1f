# X3204: Messages on llama.cpp said `end_turn` for a stop at some tags

- **Found by:** the second check of the fixes to the request path, on real llama.cpp.
- **How it showed:** A stop at `</tools>`, `</function>` or `<tool_response>` had no `stop_sequence`, though each came as plain text. Nor had one at `</think>` in the text, or just after a failover in the thinking.
- **Cause:** A tag of the template was left to the engine, which does not say what it met, whether or not its parser would hide that tag for this request.
- **Fix:** The gate finds a tag itself if it belongs to a list of tools or to a tool's result, to a call when none may be made, or to thinking that the prompt has already closed. Continued reasoning counts as reasoning.
- **Tried:** Asking the engine. Build 9222 ignores a request's `verbose`, and so gives no `stopping_word` on its chat API.
- **Test:** `TestAStopAtTheTagOfAToolsResultIsNamed` and the three after it. Each case was also run on real llama.cpp.
- **Cost:** Up to three more requests, for such a stop sequence.
