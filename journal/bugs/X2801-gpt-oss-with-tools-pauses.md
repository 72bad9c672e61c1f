# X2801: on gpt-oss with tools on offer, a failover pauses for as long as the answer has taken (partly open)

- **Found by:** the check of the fixes to the request path, on real llama.cpp with a tiny model.
- **How it showed:** At 50 tokens a second, a kill after 310 tokens gave a pause of 6.5 s. It is now 0.3 s.
- **Cause:** Such an answer was [written afresh](X2405-call-after-preamble-lost.md), since the engine's events are the same for a preamble and a final message, and only after a preamble can a call follow.
- **Tried:** Getting the raw output. Build 9222 ignores a request's `verbose`, and gives neither an event nor `logprobs` for a token that its parser takes out.
- **Fix:** It does count those tokens. The gate has the engine tokenize both headers, and if a preamble's is longer, a gap of just the final one's length proves a final message. The event id carries that to the next gate, which continues the text.
  Reasoning that was held back would shorten the gap, so any sign of that, or a stop string, leaves the answer to be written afresh.
- **Test:** `TestAnAnswerWithToolsGoesOnAtOnceOnlyIfItsHeaderWasAFinalMessages`. On real llama.cpp, breaks at each event of a final message and of a preamble changed no text and lost no call. No real gpt-oss was run; if its two headers were of one length, nothing would change.
- **Cost:** Two more requests to `/tokenize` when such an engine comes up.
- **Open:** A preamble, a text with no such proof, and any answer on an engine that cannot continue one are still written afresh. No request can make such an engine start from the text. `TestALongAnswerThatCannotBeContinuedGoesOnAtOnce` is expected to fail, for gpt-oss on vLLM and on llama.cpp.
