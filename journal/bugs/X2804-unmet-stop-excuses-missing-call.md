# X2804: on llama.cpp, a stop string that was never met excused a missing required call

- **Found by:** the check of the fixes to the request path, on real llama.cpp.
- **How it showed:** With a template that has no tools, `tool_choice: required` and any `stop` gave prose and a clean end.
- **Cause:** [The fix of X2403](X2403-stop-fails-required-call.md) assumed a grammar, and such a template gets none.
- **Fix:** A stop string that nobody names excuses only a choice with no text, and none in Messages, where the gate names them. A request's `verbose` does not make the engine say which it met.
- **Test:** `TestAStopStringThatNobodyNamesDoesNotExcuseProseInPlaceOfACall`.
- **Cost:** On llama.cpp, a chat answer that owes a call and meets a stop string in its text ends in `answer_failed`.
