# X8102: plain JSON with tools on offer failed under `llama3_json`

- **Found by:** a reading of [WA6's fix](WA6-streaming-parser-spoils-arguments.md), and then on real vLLM.
- **How it showed:** An answer such as `{"answer": "no"}` ended in `answer_failed`. vLLM's own stream has no text, and says `tool_calls`.
- **Cause:** A reread counted only if it had a call.
- **Fix:** If the stream had no call, a reply that the engine's parser has read as text is the answer. Swallowed output that cannot be asked for again is an error, where it could pass as an empty answer.
- **Test:** `TestSwallowedOutputGivesWayToOneWholeDraw`, and `TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly` on real vLLM. Both were seen to fail without the fix.
- **Cost:** Such an answer is written twice, and does not stream.
