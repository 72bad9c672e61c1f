# LK1: an aborted fetch wrote one key's prompt into other keys' answers

- **Found by** the check of 0.6.0's connectors, on vLLM 0.10.2 with the stand-in for NIXL.
- **How it showed.** A worker froze for 20 s during a fetch. Up to 6 of 19 answers to another key were then wrong, and some quoted the first key's prompt. Killing the decoder's gate during a stall did the same.
- **Cause.** The gate closed a fetch's call after 8 s, and so did a release, or a gate's death. vLLM then freed the blocks, and the transfer wrote to them later.
- **Fix.** Every fetch goes through one function, which never closes the call before its first event, and keeps a file while it is open. If the call breaks anyway, or a new gate finds such a file, the decoder is emptied and takes no work until the transfer is shown to be over. [The design](../transfers-that-outlive-their-calls.md) has the options.
- **Tests.** `TestAStalledFetchIsNeitherAbortedNorSpreadToOtherDecoders`, `TestANewGateKeepsItsDecoderOutUntilAnInheritedTransferHasEnded` and `TestAnswersLeaveADecoderWhoseFetchIsCutOff`.
- **Cost.** Each handover writes and removes a small file, with no sync. A decoder with a stalled fetch reads its own prompts, and one with a lost fetch serves nobody. If the worker never returns, either lasts until the decoder restarts.

## Two cases that the first fix left

- **Cause.** A gate took an empty directory for a record of no fetches. And it believed a reply from a decoder that picks its own ranks, though any rank may have given it.
- **Fix.** With no complete record, a decoder must show that it has aborted no prompt, or fetch from every worker. One that picks its own ranks returns only when it restarts.
- **Tests.** `TestANewGateWithAnEmptyDirectoryKnowsOfAnInheritedTransfer`, `TestADecoderWaitsForASilentWorkerOnlyIfNothingRulesOutALostFetch` and `TestADecoderThatPicksItsOwnRanksStaysOutAfterALostFetch` were each seen to fail without it. `TestSeparatePrefill` has the first case on real vLLM.
- **Cost.** A used decoder whose gate has a new directory is out for about 3 s, or for as long as a worker is down. A group on vLLM 0.10.2 must be restarted after a fetch that is known to be lost, though [not for a new directory](X7411-decoder-group-out-after-upgrade.md).

## Still open

A directory is trusted even if a gate with another one, or of 0.6.0, has lost a fetch since. `TestAGateDoesNotTrustADirectoryThatMissedAnotherGatesFetch` shows it.
No fix was built. The engine's counters could date a directory only if its gate had stopped in good order. Distrusting all others would keep out each decoder whose gate is killed while any worker is down.
