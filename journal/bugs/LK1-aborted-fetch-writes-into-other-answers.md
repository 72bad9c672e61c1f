# LK1: an aborted fetch wrote one key's prompt into other keys' answers

- **Found by** the check of 0.6.0's connectors, on vLLM 0.10.2 with the stand-in for NIXL.
- **How it showed.** A worker froze for 20 s during a fetch. Up to 6 of 19 answers to another key were then wrong, and some quoted the first key's prompt. Killing the decoder's gate during a stall did the same.
- **Cause.** The gate closed a fetch's call after 8 s, and so did a release, or a gate's death. vLLM then freed the blocks, and the transfer wrote to them later.
- **Fix.** Every fetch goes through one function, which never closes the call before its first event, and keeps a file while it is open. If the call breaks anyway, or a new gate finds such a file, the decoder is emptied and takes no work until the transfer is shown to be over. [The design](../transfers-that-outlive-their-calls.md) has the options.
- **Tests.** `TestAStalledFetchIsNeitherAbortedNorSpreadToOtherDecoders`, `TestANewGateKeepsItsDecoderOutUntilAnInheritedTransferHasEnded` and `TestAnswersLeaveADecoderWhoseFetchIsCutOff`.
- **Cost.** Each handover writes and removes a small file, with no sync. A decoder with a stalled fetch reads its own prompts, and one with a lost fetch serves nobody. If the worker never returns, either lasts until the decoder restarts.
