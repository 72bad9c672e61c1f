# WA5: a proxy before SGLang can give a large request to the small model

- **Found by:** a reading of 0.6.0's journal.
- **How it showed:** Behind a proxy that rotates requests over a large and a small SGLang, one server gave the list and the other the answer. Behind any proxy, a moved answer could meet new weights for 5 s.
- **Cause:** SGLang's answers repeat the request's `model`. The gate learnt of a second server only from lists that it happened to read while it served. On vLLM and llama.cpp it read a connection's list once.
- **Fix:** Before such an engine gets work, the gate reads up to 64 lists, at an uneven pace, and a mixed address stays out. A moved answer reads the list and weights anew on every engine. Guarantee 2 says so again. **This is not fixed** for a server that joins the proxy later, or that never gets a request for the list: every byte that the gate then sees is what the right server could have sent. Only SGLang naming its own model would close that.
- **Test:** `TestASurveyFindsAProxyThatRotatesOverTwoModels`, `TestAMovedAnswerMeetsNoWeightsThatAProxyHasJustSwitchedTo`. Both use mocks.
- **Cost:** Up to half a second as SGLang comes up, and one list before each call of a moved answer.
