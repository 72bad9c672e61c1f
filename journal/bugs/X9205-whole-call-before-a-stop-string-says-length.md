# X9205: a whole call that a stop string followed said `length`

- **Found by:** a check of clients, on real vLLM 0.10.2. [WA4's fix](WA4-call-cut-by-stop-string-looks-whole.md) caused it, knowingly.
- **How it showed:** With `stop: ["\nObservation:"]`, a whole call ended with `length`, or `max_tokens` in Messages, so its program did not run it.
- **Cause:** The engine's reply is the same whether the string cut the call or followed it.
- **Fix:** On vLLM the gate detokenizes the reply's ids, and the calls are whole if the output before the string ends in one. A first fix also believed a closing tag that an open argument quoted. A stream does not name all its tokens, so its calls are asked for once more.
- **Test:** `TestAStopStringCutsACallOnlyIfItCameInsideOne`, seen to fail without the fix. `TestAStreamedCallHasTheArgumentsThatItsModelWrote` has both cases on real vLLM.
- **Cost:** One `/detokenize`, and for a stream one more draw of the calls. An unstreamed request with tools and such a string is asked for its ids. Other engines name no tokens, and `stream_unsafe` has sent the calls, so there a whole call still says `length`.
