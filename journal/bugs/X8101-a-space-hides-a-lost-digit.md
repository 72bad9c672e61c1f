# X8101: a spoilt number passed the check of streamed calls

- **Found by:** random calls through vLLM 0.10.2's own parsers, and a check of clients and tool calls on real vLLM.
- **How it showed:** With no fault, a model wrote `{"amount":100}` and its client got `{"amount": 10}`.
- **Cause:** `hermes` dropped a digit. The template writes a space that the model had not, so the count of tokens agreed.
- **Fix:** A number that meets a row of unnamed tokens with a space is asked for again. The two rows of tokens must also begin together, where the template's could be any longer. See [the options](../checking-streamed-calls.md#a-count-that-agrees-by-chance).
- **Test:** `TestASpaceThatOnlyTheTemplateWritesHidesNoLostDigit`, `TestATemplatesLongerOpeningHidesNoLostToken`, and `TestAStreamedCallHasTheArgumentsThatItsModelWrote` on real vLLM. All were seen to fail without the fix.
- **Cost:** Of right calls with random arguments, up to 9% more are written twice under `hermes`, and 42% under `llama3_json`. A sampled one then loses its logprobs, and with `stream_unsafe` fails if it differs.
