# X2405, X2401: on gpt-oss under llama.cpp, a failover lost a tool call or the text, and ended cleanly

**Found by** the check of clients and connectors, on real llama.cpp with a tiny model and a template in gpt-oss's form.

**How it showed.** After a kill in the text before a call, the answer ended with `stop` and no call. With `--reasoning-format none`, a kill in the thinking gave none of the answer's 40 words.

**Cause.** The template puts continued text in the final channel, whichever it came from, and the parser takes nothing after that message. The proof only showed that a word is continued.

**Fix.** The proof now reads what the template puts between the question's prompt and the text. If that is more than a thinking block, the model would have chosen it itself.
On such an engine, text is written afresh if tools are on offer or it holds special tokens, and each stream gets [a seed](R1-sampled-answer-not-repeated.md) for that.
On any engine, a continuation is also written afresh if it ends by itself over eight tokens after its last output, stop strings aside.

Proving that a call can follow the text, by rendering a message with both, was rejected. Templates such as Llama 3's drop that text, though their models continue it well.

**Test.** `TestTextThatMayHaveBeenInAnotherKindOfMessageIsWrittenAfresh`, `TestAContinuationWhoseLastTokensGaveNothingIsWrittenAfresh`, `TestOnlyTheServingPathProvesAContinuation`.

**Cost.** Such an answer thinks again, unseen. If it samples and the seed does not give the same text, it ends in `answer_failed`, even where its text was the final message.
