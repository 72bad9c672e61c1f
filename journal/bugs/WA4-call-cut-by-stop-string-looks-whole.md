# WA4: a tool call that a stop string has cut looks whole

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** A file's text ended at `print('`, with the reason `tool_calls`.
- **Cause:** The gate trusted arguments that parse, but vLLM's parsers close the JSON of a call that breaks off.
- **Fix:** A choice with calls that ends at one of the client's stop strings gets `length`, unless that string is the tag which ends a call or a message, or opens a call's result.
- **Test:** `TestACallIsWholeAfterAStopStringOnlyIfThatClosesIt`.
- **Cost:** A whole call that is followed by such a string gets `length` too, since the engine's reply is the same for both, [unless its tokens tell](X9205-whole-call-before-a-stop-string-says-length.md).
