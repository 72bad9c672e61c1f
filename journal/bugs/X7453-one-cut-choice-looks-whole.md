# X7453: one of several choices is cut in a call, and looks whole

- **Found by:** a lead from the check of 0.6.0's connectors.
- **How it showed:** In a reply with two choices, the one that reached the cap ended with `tool_calls`.
- **Cause:** The gate compared the choices' mean length with the cap.
- **Fix:** Such a request to vLLM asks for token ids, and each choice is counted by its own.
- **Test:** `TestOneOfSeveralChoicesThatTheCapCutDoesNotLookWhole`, with a mock engine. It was seen to fail without the fix.
- **Cost:** The engine's reply is larger.
