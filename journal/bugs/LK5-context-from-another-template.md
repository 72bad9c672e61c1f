# LK5: a decoder answered from a context that another template had made

- **Found by** reading 0.6.0's journal, which admitted it.
- **How it showed.** With two mock engines that make different ids of equal number, the decoder fetched the context. With a longer prompt of its own, a real one exits.
- **Cause.** Only counts of tokens were compared, and only after the fetch. A revision does not rule it out, since `--revision` and the chart give a worker and its decoders one name.
- **Fix.** While the worker reads the prompt, both gates send the same body to their engines' `/tokenize`. The decoder fetches only if the ids agree. A digest of fixed chats would be cheaper, but misses any branch of a template that they do not reach.
- **Test.** `TestAContextThatAnotherTemplateMadeIsNeverFetched`.
- **Cost.** Each engine tokenizes a handed prompt twice. That was not timed on a real tokenizer.
- **What is left.** If either engine gives no ids, counts are compared as before. A worker whose own timeout is set under 10 s can still free a context during a slow fetch (`TestAContextThatExpiresAtItsWorkerIsNeverUsed`). No API shows that setting, and the gauge of its memory shows an expiry only on an idle worker.
