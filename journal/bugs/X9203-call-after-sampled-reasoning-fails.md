# X9203: a doubted call after sampled reasoning failed, if it could not go on from ids (partly open)

- **Found by:** a check of clients, on real vLLM 0.10.2. [WA6's fix](WA6-streaming-parser-spoils-arguments.md) caused it.
- **How it showed:** With no fault, a thinking model's call ended in `answer_failed` if its request had an image, a `chat_template` or a prompt that was truncated: 15 of 15.
- **Cause:** Only the client's own request could be sent again, and a sampled model never repeats its reasoning.
- **Fix:** The reasoning goes, with its tags, into the text of an unfinished message. The reply counts only if its prompt is as long as what the model had read and made, but for two tokens, and one in 50 that may join.
  Under a template that reads reasoning there, as Qwen3's does, the 10 answers with an image or a template are now right.
- **Open:** That way failed for the five truncated prompts, which the output pushes further out, and for all 15 under a template that adds a thinking block of its own. A stop string rules it out too, since vLLM's parser then spoils the reasoning.
  The stream's call could be sent unchecked, but may be wrong. A whole new draw could follow a restart of the reasoning, if no text has been sent. That was not built.
- **Test:** `TestACallAfterSampledReasoningIsReadAgainFromAMessageOfTheRightLength`, seen to fail without the fix. `TestACallAfterSampledReasoningIsReadAgainUnderAnyTemplate` is expected to fail.
- **Cost:** Up to two more draws of such a call. Whitespace at the tags may differ from the model's own.
