# LK5: a decoder answered from a context that another template had made

- **Found by** reading 0.6.0's journal, which admitted it.
- **How it showed.** With two mock engines that make different ids of equal number, the decoder fetched the context. With a longer prompt of its own, a real one exits.
- **Cause.** Only counts of tokens were compared, and only after the fetch. A revision does not rule it out, since `--revision` and the chart give a worker and its decoders one name.
- **Fix.** While the worker reads the prompt, both gates send the same body to their engines' `/tokenize`. The decoder fetches only if the ids agree. A digest of fixed chats would be cheaper, but misses any branch of a template that they do not reach.
- **Test.** `TestAContextThatAnotherTemplateMadeIsNeverFetched`.
- **Cost.** Each engine tokenizes a handed prompt twice. That was not timed on a real tokenizer.

## With no tokenizer

If either engine gave no ids, only counts were compared. Now a fetch is refused if just one gives them. If neither does, both calls ask for `return_token_ids`, and those must agree.
That costs one more call to the decoder, and comes too late to keep a decoder with the longer prompt from exiting. Counts alone remain only for an engine with neither source of ids, which vLLM 0.10.2 is not.
`TestAContextThatAnotherTemplateMadeIsNotUsedThoughAProxyHidesTheTokenizers` was seen to fail without it.

## A context that has expired

With `VLLM_NIXL_ABORT_REQUEST_TIMEOUT` under 10 s, a worker freed a context during a slow fetch, and gave its blocks to another prompt. No API shows that setting.
On real vLLM with a timeout of 1 s, a worker of 1,024 blocks and one of two decoders paused for 6 s, 0.6.0 gave 9 wrong answers to 105 requests, and one quoted other prompts. With the fix there were none, though 3 contexts expired.

| Option | Drawback |
|---|---|
| Trust a fetch for 1 s only | A busy decoder needs up to 7 s, and the timeout may be 0 |
| Time a test context by the gauge of memory | That takes 10 s, and an idle worker |
| **Keep the blocks from being used again** | It rests on vLLM 0.10.2's order of reuse, and on the gate seeing all of a worker's prompts |

vLLM puts freed blocks at the end of its queue, and an expiry changes nothing in them. So the gate sums the prompts that have had memory since each open context was ready, and sends none that would take that past 95% of the memory.
An expired context can thus still be fetched, but only while it is whole.

- **Test.** `TestAContextThatExpiresAtItsWorkerIsNeverOverwritten` was seen to fail without it. It replaces a test whose mock spoilt every fetch of 2 s on an idle worker, which vLLM does not do.
- **Cost.** While a fetch lingers, for up to 10 s, a worker takes only one memory's worth of prompts, and cached tokens count. A prompt with media counts as a whole context until it has been read, so a large worker reads about three at once.
