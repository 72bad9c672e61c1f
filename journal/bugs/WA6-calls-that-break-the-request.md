# WA6: calls that break their request reach the client

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** Two calls came despite `parallel_tool_calls: false`, `{}` passed for required arguments, and Messages on llama.cpp ran past a stop sequence inside a call.
- **Cause:** The gate counted no calls, took any text for arguments, and looked for stop strings only in text and reasoning.
- **Fix:** Only the first call is passed on, since running a greedy answer again would give the same two. Each required argument must be there. Stop strings are found in arguments too. Arguments that vLLM spoils have [a file of their own](WA6-streaming-parser-spoils-arguments.md).
- **Test:** `TestAClientThatTakesOneCallGetsOnlyTheFirst`, `TestACallThatLacksARequiredArgumentIsNotPassedOn`, `TestAStopStringInACallEndsLlamaCppsAnswer`.
- **Cost:** A model that twice leaves out a required argument now gives `answer_failed`, as the manual always said.
