# X9202: right calls failed, since no reader could read them again

- **Found by:** a check of clients, on real vLLM 0.10.2. [WA6's fix](WA6-streaming-parser-spoils-arguments.md) caused it.
- **How it showed:** With no fault, two of Kimi K2's calls in compact JSON ended in `answer_failed`. So did `{"name": "now"}` under `hermes`. Both had streamed correctly. A sampled call with logprobs failed too, if its text began with a line break.
- **Cause:** Their layout is not the template's, so they were doubted. The unstreamed parsers misread them, and the gate's own reader knew neither Kimi's head nor a call with no arguments. Logprobs ruled that reader out, though no reread's are used.
- **Fix:** It reads both, and also with logprobs. A name alone counts only if the stream had that tool in its place, since plain JSON can be just that. A first fix took any, and made a call of `{"name": "Bob"}`.
- **Test:** `TestACallAmongTagsAndSeparatorsIsRead`, `TestACallThatIsOnlyANameIsReadIfItWasStreamed`, `TestJSONThatIsOnlyANameBecomesNoCallOfItsOwn` and `TestAQuotedCallIsAnErrorWhereNoRawTextCanTakeItsPlace`, all seen to fail without the fix. The check's eight answers are now right.
- **Cost:** None.
