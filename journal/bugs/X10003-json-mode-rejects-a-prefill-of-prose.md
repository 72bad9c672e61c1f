# X10003: on llama.cpp, JSON mode with a prefill of prose got a 400 (fixed)

- **Found by:** a check of clients, on real llama.cpp.
- **How it showed:** `json_object` with a last message of the assistant's, "Here is the JSON:", got "Failed to initialize samplers". llama.cpp itself and 0.6.0 answer it.
- **Cause:** [X8109](X8109-ignored-grammar-gets-free-text.md)'s fix adds a schema, and llama.cpp feeds the prefill to its grammar.
- **First fix (e853ec09):** No schema was added if the prefill began with neither a brace nor a JSON fence. Its tester showed that guess wrong both ways: a prefill of " {" still got the 400, and a bare fence, or any last message under `--no-prefill-assistant`, lost its schema.
- **Fix:** The schema is always sent. If llama.cpp gives that 400, before which it does no work, the request goes again as it came.
- **Test:** `TestJSONModeIsAskedAsItCameIfLlamaCppRejectsItsPrefillBesideASchema`, seen to fail without the fix.
- **Cost:** Such an answer takes a second call, and is bound by nothing, as on the engine itself.
