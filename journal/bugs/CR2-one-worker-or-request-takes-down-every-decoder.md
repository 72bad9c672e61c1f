# CR2: one hung worker, or one forced tool call, took down every decoder

- **Found by** the checks of 0.6.0's connectors and of public reports.
- **How it showed.** A worker hung while it held contexts, and was killed 45 s later. Both decoders exited, though only one had been fetching. Separately, one request with `tool_choice: "required"` killed four of four mock decoders.
- **Causes.** A release was tried for 30 s, each time at a random decoder, whatever the worker's state. Each decoder was left with a transfer that failed when the worker died.
  And a worker's body lacked `tool_choice`, which some renderers put in the prompt. vLLM asserts that a decoder's prompt has no more blocks than its worker's.
- **Fix.** A context is released only within a second of a sign that its worker works, and by the decoder that it was made for. That decoder ignores the release while its own fetch is open. Only if it cannot fetch is another asked, in a fixed order. If that release fails, the worker's other contexts are left to vLLM's timeout.
  A worker cannot be given a choice that forces a call, since vLLM 0.10.2 fails its reply of one token, and keeps the blocks. So such a request is handed over only once three tiny calls have shown that the choice adds nothing to the decoder's prompt.
  My first fix handed none over. A test on vLLM rightly failed that, since most renderers add nothing.
- **Tests.** `TestAStalledFetchIsNeitherAbortedNorSpreadToOtherDecoders`, `TestNoContextIsReleasedFromAWorkerThatHangs` and `TestAForcedToolCallIsHandedOverOnlyIfItLeavesThePromptAlone`.
- **Cost.** With a renderer that does add, decoders read the prompts of forced calls, which holds up their other answers, so a busy group may refuse a long one. A release can wake a decoder that a cut has closed, for one token, and costs an idle worker a canary or two.

## Transfers that stall while the API answers

- **How it showed.** Such a worker still got prompts, so every decoder began to fetch from it, and would exit if it then died.
  I tried closing a worker once a decoder had waited for it. Needless refusals in a simulated overload rose from 108 to 568 (after 4 s, for 60 s), 537 (7 s, 60 s) and 508 (7 s, 5 s), so that was undone.
- **Fix.** The worker's gate closes it only if a decoder has waited 2 s and no fetch at all has ended since that context was ready. In an overload, others do end. It opens at the next that ends, and the gate asks for that context's release until then.
- **Test.** `TestNoMoreDecodersFetchFromAWorkerWhoseTransfersHaveStalled` was seen to fail without it, with 12 more fetches.
- **Cost.** A decoder that hangs, or whose own path has failed, can close a quiet worker, so that decoders read the prompts. The rule is in the gate, which virtual time does not run, so those figures of refusals were not taken again.

## Prompts that the worker had already taken

- **Cause.** A worker was closed only to new prompts. Those that it was reading were still handed over, so their decoders waited too.
- **Fix.** The same test of a stall is made when a context is ready. If it holds, the request is placed again, and the context waits with the other unwanted ones until a fetch has ended.
- **Test.** `TestAPromptThatAWorkerTookBeforeItsTransfersStalledIsNotFetched` was seen to fail without it.
- **Cost.** That prompt is read twice. A decoder that begins its fetch in the 2 s before a stall shows is fetching from that worker like any other, and vLLM 0.10.2 exits if the worker then dies.
