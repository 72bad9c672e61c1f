# X9702: beside a stop string, a later call's markup came as text (partly open)

- **Found by:** a check of clients, on real vLLM 0.10.2 with `qwen3_coder`.
- **How it showed:** With no fault and a stop string, met or not, a stream's second call came both as a call and as text. 0.6.0 gave it only as text. With `n: 2`, the second choice's text began with `all>`.
- **Cause:** The engine's text lags behind its tokens, so that parser misses the second call and streams it as text. The reread found the call, but the gate kept what followed the first one, since that may be prose.
  Choices share a parser, which left one of them the end of a closing tag. That piece was too short to be known as markup.
- **Fix:** When a reread replaces the calls, the later text is void if it is nothing but as many tagged calls as the stream missed. With several choices it is also void if it is only an end of `</tool_call>`.
  On real vLLM, two calls are now right, greedy or sampled, and so are two choices with one call or two.
- **Second fix:** [X9703](X9703-text-before-a-call-loses-its-end.md) takes the lag away. On real vLLM, three calls, prose after or between calls, and a cut second call are now right.
- **Open:** Only where the text still lags, as X9703 lists, the markup stays if prose follows the second call, if there is a third, or if the stop string cuts the second. The piece of a tag stays if the reread only completes the stream's arguments, which only the mock has shown.
  No fix was built for those. Voiding all later text once lost real prose, and the markup would have to be cut out across events.
- **Test:** `TestCallsThatWereStreamedAsTextComeOnlyAsCalls` and `TestTheEndOfAClosingTagIsNoTextOfOneOfSeveralChoices`, both seen to fail without the fix. `TestACallThatWasStreamedAsTextBeforeProseComesOnlyAsACall` is expected to fail.
- **Cost:** With several choices, a real `>` that is all the text after a replaced call is dropped.
