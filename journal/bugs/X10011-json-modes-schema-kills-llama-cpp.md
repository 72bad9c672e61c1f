# X10011: the schema that JSON mode is given could kill llama.cpp (fixed)

- **Found by:** the check of [X10003](X10003-json-mode-rejects-a-prefill-of-prose.md)'s second fix, on real llama.cpp.
- **How it showed:** One `json_object` request whose prefill held the model's end token made the engine abort. The engine itself, and 0.6.0, answer it.
- **Cause:** [X8109](X8109-ignored-grammar-gets-free-text.md)'s fix adds a schema. llama.cpp feeds the prefill to its grammar, and takes an end token there for a fatal error.
- **Fix, test and cost:** those of X10003.
- **Left:** [X10012](X10012-a-schema-and-an-end-token-kill-llama-cpp.md).
