# X8152: one draw's text came with another's call

- **Found by:** a reading of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** On a mock engine, with temperature 0, a stop string and a repeat that differed, the client got `I will not pay` and the call that followed `Paying now`.
- **Cause:** A stream that lags may end its text in part of a tag, so the gate did not compare it with a greedy repeat.
- **Fix:** The text without that part must be the repeat's, whitespace aside, and the reasoning must be part of the repeat's. Otherwise the model goes on from the client's text. A first fix wanted equal reasoning, and failed right answers on real vLLM 0.10.2, whose lagging stream spills the end of its reasoning into the text.
- **Test:** `TestAGreedyRepeatThatDiffersLendsNoCallToTheFirstText`, seen to fail without the fix.
- **Cost:** One more run after such a repeat, or an error where no other way can write the call.
