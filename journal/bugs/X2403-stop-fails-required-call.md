# X2403: on llama.cpp, a required tool and a stop string ended in `answer_failed`

- **Found by:** the check of clients and connectors, on real llama.cpp.
- **How it showed:** A stop string was met in the thinking. The request ran 2 times unstreamed and 7 streamed, and the last error hid the reason.
- **Cause:** A stop string excuses the missing call, but llama.cpp names none. And a router took its gate's verdict for a broken connection, whose count any new thinking clears.
- **Fix:** On llama.cpp, whose grammar allows no other early end, a request's stop strings excuse it. A gate's verdict counts as an engine's error, so the request runs once more.
- **Test:** `TestAStopStringExcusesTheRequiredCallOnAnEngineThatNamesNone`, `TestAGatesVerdictRunsOnlyOnceMoreThoughThinkingIsSent`.
- **Cost:** None.
