# X10003: on llama.cpp, JSON mode with a prefill of prose got a 400 (fixed)

- **Found by:** a check of clients, on real llama.cpp.
- **How it showed:** `json_object` with a last message of the assistant's, "Here is the JSON:", got "Failed to initialize samplers". llama.cpp itself and 0.6.0 answer it.
- **Cause:** [X8109](X8109-ignored-grammar-gets-free-text.md)'s fix adds a schema, and llama.cpp feeds the prefill to its grammar.
- **First fix (e853ec09):** No schema was added if the prefill began with neither a brace nor a JSON fence. Its tester showed that guess wrong both ways: a prefill of " {" still got the 400, and a bare fence, or any last message under `--no-prefill-assistant`, lost its schema.
- **Second fix (e7d3df08):** The schema was always sent, and the request went again without it after that 400. Its tester found [X10011](X10011-json-modes-schema-kills-llama-cpp.md), where there is no 400.
- **Fix:** No schema is added if the last message is the assistant's, or the request has `continue_final_message`, which one more tester found missing. That needs no guess about the engine's grammar, and both earlier fixes are gone.
- **Test:** the cases with a prefill in `TestJSONModeGetsASchemaOnLlamaCppOnlyIfThatOverridesNothing`, seen to fail without the fix.
- **Cost:** Such an answer is bound by nothing, as on the engine itself and on 0.6.0, even if its prefill is `{`. A request that needs both can send its own schema.
