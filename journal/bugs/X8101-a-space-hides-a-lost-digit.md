# X8101: a spoilt number passed the check of streamed calls

- **Found by:** random calls through vLLM 0.10.2's own parsers, and then on real vLLM.
- **How it showed:** With no fault, a model wrote `{"amount":100}` and its client got `{"amount": 10}`.
- **Cause:** `hermes` dropped a digit. The template writes a space that the model had not, so the count of tokens agreed.
- **Fix:** A number that meets a row of unnamed tokens with a space is asked for again. See [the options](../checking-streamed-calls.md#a-count-that-agrees-by-chance).
- **Test:** `TestASpaceThatOnlyTheTemplateWritesHidesNoLostDigit`, and `TestAStreamedCallHasTheArgumentsThatItsModelWrote` on real vLLM. Both were seen to fail without the fix.
- **Cost:** Of right calls with random arguments, up to 9% more are written twice under `hermes`, and 42% under `llama3_json`. A sampled one then loses its logprobs, and with `stream_unsafe` fails if it differs.
