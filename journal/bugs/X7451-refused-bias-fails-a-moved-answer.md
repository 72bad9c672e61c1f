# X7451: a refused bias fails a moved answer

- **Found by:** a reading of the first fixes for moves.
- **How it showed:** With `frequency_penalty`, a move failed if the engine refused `logit_bias` in its stream. Later vLLM refuses it under speculative decoding.
- **Cause:** The gate adds that bias, and took its refusal for the request's fault.
- **Fix:** The answer goes on from the same ids without the bias.
- **Test:** `TestThatBiasIsBoundedAndLeftOutIfItIsRejected`, with a mock engine. It was seen to fail without the fix.
- **Cost:** The penalty then starts again (WA3).
