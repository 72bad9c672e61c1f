# X7461: under Mistral's template every call ran twice

- **Found by:** a test on real vLLM of [WA6's fix](WA6-streaming-parser-spoils-arguments.md).
- **How it showed:** A sampled call was replaced by another draw, lost its logprobs, and failed with `stream_unsafe`.
- **Cause:** The template prints an id that the model did not write. It also prints the name last, as vLLM stores it, so leaving out the id alone did not help.
- **Fix:** The comparison is made without the printed ids, and with the name first. Trying both forms let a spoilt call pass in a test.
- **Test:** `TestAnIDThatOnlyTheTemplatePrintsCastsNoDoubt`, seen to fail without the fix.
- **Cost:** One more short call to the tokenizer for each comparison, or two if the template prints ids.
