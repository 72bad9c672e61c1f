# WA1: a moved tool call is made from another prompt

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** After an engine's death, `rm -r build ./cache` reached its client as `rm -r build./cache`, with no error. With any tokenizer, a prefill and the answer's start could also join in one token.
- **Cause:** A call that needs vLLM's parsers must give its prompt as text. That text came from `/detokenize`, which drops spaces if the tokenizer has `clean_up_tokenization_spaces`. Only counts were compared, and they could differ by 2.
- **Fix:** The text is read from the tokens' names, and is sent only if `/tokenize` gives the very ids for it. The client's output must be spelt by its ids too, which catches a tokenizer that adds a leading space. Event ids carry a checksum of the first engine's prompt. See [the rule for moves](../moves-that-keep-everything.md).
- **Test:** `TestEveryCallOfAMovedAnswerHasTheFirstEnginesIDs`.
- **Cost:** One more `/tokenize` of the whole context for each parsed call after a move, and 7 bytes in an event's id.
