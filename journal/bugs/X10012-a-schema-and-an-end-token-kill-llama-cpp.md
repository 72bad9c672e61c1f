# X10012: a client's schema beside an end token in its prefill kills llama.cpp (open)

- **Found by:** the check of [X10011](X10011-json-modes-schema-kills-llama-cpp.md)'s fix, on real llama.cpp.
- **How it shows:** The engine aborts, whether it is asked directly or through its gate.
- **Cause:** llama.cpp feeds the prefill to the schema's grammar, and takes an end token there for a fatal error. The gate passes the request on.
- **What was tried:** No fix was built. The gate would have to tokenize each such prefill, and refuse one that has an end token. llama.cpp names only one of a model's end tokens.
- **Test:** `TestLlamaCppGetsNoSchemaBesideAPrefillThatHasItsEndToken`, expected to fail.
