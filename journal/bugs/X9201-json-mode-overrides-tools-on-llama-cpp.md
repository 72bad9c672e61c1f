# X9201: JSON mode on llama.cpp turned a call into text

- **Found by:** a check of clients, on real llama.cpp. [X8109's fix](X8109-ignored-grammar-gets-free-text.md) caused it.
- **How it showed:** With no fault, `json_object` beside `tools` gave the call as text, or `answer_failed` if a call was required. Beside `grammar` or `json_schema`, that constraint was dropped.
- **Cause:** The gate added a schema whatever else the request had, and llama.cpp lets that take the place of both.
- **Fix:** It adds one only if the request has no constraint of its own, and the model may call no tool.
- **Test:** `TestJSONModeGetsASchemaOnLlamaCppOnlyIfThatOverridesNothing`, seen to fail without the fix. All eight answers of the check now equal the engine's own.
- **Cost:** With tools on offer, text in JSON mode is not bound to JSON on llama.cpp, as it is not directly.
