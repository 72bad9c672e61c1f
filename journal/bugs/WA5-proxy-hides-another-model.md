# WA5: a proxy before SGLang can give a large request to the small model

- **Found by:** a reading of 0.6.0's journal.
- **How it showed:** Behind a proxy that rotates requests over a large and a small SGLang, one server gave the list and the other the answer. Behind any proxy, a moved answer could meet new weights for 5 s.
- **Cause:** SGLang's answers repeat the request's `model`. The gate learnt of a second server only from lists that it happened to read while it served. On vLLM and llama.cpp it read a connection's list once.
- **Fix:** Before such an engine gets work, the gate reads up to 64 lists, at an uneven pace, and a mixed address stays out. A moved answer reads the list and weights anew on every engine. Guarantee 2 says so again. That misses a server that joins the proxy later, or never gets a request for the list.
  So SGLang now gets no work behind any proxy of HTTP, unless its gate has `--trust-engine-proxy`. A proxy must read each request, and so answers a malformed one itself, where uvicorn has words of its own. SGLang's server is known by its CORS header (`http_server.py`), since a proxy may change `Server`.
  A proxy on uvicorn has the same words, as a check of this fix showed. It is found by a request for `*`, which it answers with no CORS header.
  With real uvicorn and that middleware, both of its parsers and HAProxy in TCP mode passed. HAProxy, nginx, Traefik and a proxy in FastAPI were found. Real SGLang has not been run.
  A proxy that names itself, in `Via` or `Server`, is found whatever it does to that header.
  **This is not fixed** for an unknown engine, a nameless proxy that stands before Granian or removes the CORS header, one on uvicorn that adds its own, or one that takes the address while the engine is in service.
- **Why no fix is possible for those:** Such a proxy can pass each byte unchanged, and give only the client's request to the small model. The gate then sees what a direct engine would send, but for the answer itself. That repeats the request's `model`, or says `default` if there is none, and two models of one family count a prompt alike.
  Only its words differ, and the gate has no right words to compare them with. Refusing every SGLang with no CORS header would stop its other servers, and still miss the proxy that adds one.
- **Also tried, by reading SGLang's source and issues:** Its Python server never compares `model` with its own name, so no name makes the wrong one refuse. Its Rust server is reported to. A reply that is not streamed has `weight_version`, but that is `default` on every server unless its operator sets it, and a stream has none. A cap or a biased id that only the large model accepts fails where a family shares its context and vocabulary, as does the prompt's count. A second request about the first is routed anew. A session exists on one server only, but it changes how prompts are built and cached, and cannot be tried without SGLang. SGLang's issues 7035 and 31404 were closed with no check of the name, and its pull request 31419 is open.
- **Test:** `TestASurveyFindsAProxyThatRotatesOverTwoModels`, `TestAMovedAnswerMeetsNoWeightsThatAProxyHasJustSwitchedTo`. `TestAnSGLangBehindAnHTTPProxyGetsWorkOnlyIfThatIsTrusted` and `TestAProxyThatRemovesSGLangsCORSHeaderIsFoundIfItNamesItself` were seen to fail without their checks. All use mocks.
- **Cost:** Up to half a second as SGLang comes up, and one list before each call of a moved answer. SGLang logs one invalid request, and one behind a sidecar or a proxy for TLS needs the flag.
