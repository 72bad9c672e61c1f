# X8109: a grammar under another engine's name got free text

- **Found by:** the check of 0.6.0's connectors, as a lead. It then showed on real vLLM 0.10.2 and llama.cpp.
- **How it showed:** With no fault, `structured_outputs` gave output that broke its schema, and `modalities` with audio gave only text. Neither got the 400 that the manual promises.
- **Cause:** Engines accept fields that they do not know, and the router's rules are the same for every engine.
- **Fix:** The gate rejects such a request, unless it also has a constraint that its engine heeds. The lists for llama.cpp and SGLang are fixed. vLLM's names changed in 0.11, so the gate sends it each with a value of the wrong type, which it rejects only if it knows the name.
  A check of this fix found that llama.cpp also ignores `response_format` in a completion, which now gets a 400, and `json_object` with no schema, which now gets one. An empty `structured_outputs` asks for nothing, and was at first rejected too.
- **Test:** `TestAMoveKeepsEveryFieldOfVLLM` and `TestAMoveKeepsEveryFieldOfLlamaCpp`, on the real engines. Both were seen to fail without the fix.
- **Cost:** Three more requests for one token as vLLM comes up. Until it has answered those, and on an engine that is not known, nothing is rejected.
