# X10003: on llama.cpp, JSON mode with a prefill of prose got a 400 (fixed)

- **Found by:** a check of clients, on real llama.cpp.
- **How it showed:** `json_object` with a last message of the assistant's, "Here is the JSON:", got "Failed to initialize samplers". llama.cpp itself and 0.6.0 answer it.
- **Cause:** [X8109](X8109-ignored-grammar-gets-free-text.md)'s fix adds a schema, and llama.cpp feeds the prefill to its grammar.
- **Fix:** No schema is added if the prefill begins with neither a brace nor a JSON fence. The case passes on real llama.cpp.
- **Test:** the cases with a prefill in `upstream`'s test of JSON mode, two of which failed without the fix.
- **Cost:** Such an answer is bound by nothing, as on the engine itself. A prefill that opens an object and is not valid JSON is still rejected.
