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

## A directory that is out of date

- **Cause.** A file named `complete` said that a directory knew of every fetch. It went on saying so after a gate with another directory, or of 0.6.0, had lost one.
- **Fix.** The file is gone. A gate now writes down the engine's own count of unread prompt tokens, each second at which none of its prompts is in that count, and as it stops. Every aborted prompt raises the count.
  The next gate trusts the directory only if the count is the one written, or that plus exactly the prompts of the fetches that it has on file. An empty directory is the same rule with a count of 0.
  I had thought that counters could date a directory only after an orderly stop. That holds for the count of all prompts, but the count of aborted ones stands still under ordinary load.
- **Tests.** `TestAGateDoesNotTrustADirectoryThatMissedAnotherGatesFetch` was seen to fail without it. `TestAGateThatReturnsToAnOldDirectoryWaitsOutAnothersFetch` has the case on real vLLM. `TestADecoderWhoseDirectoryExplainsItsLostFetchNeedsNoContextFromEveryWorker` guards the cost.
- **Cost.** One more scrape of a decoder each second. A gate that is killed while its decoder reads a prompt itself, or within a second of a client's leaving, now keeps that decoder out for about 3 s, or for as long as a worker is down.
- **Limit.** The proof is a sum. It would be fooled by another gate's lost fetches that add up to exactly the difference, which needs prompts of just that many tokens. A request for a prompt's logprobs lowers the count, and could cancel a fetch of its own length.

## A worker whose gate has left

- **Found by** the check of that fix, on real vLLM: 2 of 4 answers to another key were wrong.
- **Cause.** A decoder with no record fetched only from the workers on the roster, and a gate that stops leaves it though its engine runs on. A router of a site with over 1,000 gates also asked only those that it uses.
- **Fix.** The router goes by the whole roster, and waits for any absent gate that may have a worker, until that returns or is retired.
- **Test.** `TestADecoderWithNoRecordWaitsForAnAbsentWorkerUntilItIsRetired` was seen to fail without it.
- **Cost.** At first any absent gate that named its machine type by a flag kept such a decoder out, which the check of this fix showed with a small machine. Routers now remember which left with no worker (`TestADecoderWithNoRecordDoesNotWaitForAnAbsentGateThatHadNoWorker`, seen to fail without that). One that left before every router started must still be retired.

## A worker whose gate was enrolled, or retired

- **Cause.** The ledger forgot such a gate, so a decoder with no record served while that worker's engine still had the stalled transfer.
- **Fix.** The ledger keeps every worker whose gate leaves, however it does, with the time. A decoder's directory says when it last had no open fetch, and its engine's start counts too.
  A decoder with no record stays out for any worker that left later. A decoder with a handover under way writes a time 8 s earlier, since that fetch may yet begin. At first every decoder did, and a clean rollout kept out one with no prefix cache. Both times are the site's, which plans carry, so hosts' clocks need not agree.
  An engine that its gate saw start is exempt. Otherwise each rollout would keep out new decoders that have no counters.
- **Not built.** A stopping worker could deny that a fetch is open. But a gate that is killed denies nothing, so each lost pod would keep such decoders out for good.
  Nor can a worker's gate know of its predecessor's contexts, or that a release by another decoder ended the stalled transfer.
- **Tests.** `TestADecoderWithNoRecordWaitsForAWorkerWhoseEnrolledGateHasLeft` was expected to fail, and was seen to without the router's check. The three named `TestAWorkerThatLeft...` guard the cost, and were seen to fail without the date.
  `TestAWorkerIsRememberedHoweverItsGateLeaves` (`membership`) has the ledger's part.
  `TestAWorkerThatItsGateDropsIsRemembered` has a gate that comes back without its worker, and was seen to fail while any gate of that name cleared the entry.
- **Cost.** A decoder must be restarted if its gate loses its directory after any worker has left in the engine's life, or if a worker leaves while that gate is down, or up to 8 s before it is killed, and the next has no record. With no prefix cache, a gate never has one. Retiring that worker no longer helps.
  A decoder's gate writes one small file each second. Ledger format 7 has an optional list, and older entries add nothing to it.
- **Limit.** A worker that left under controllers of 0.6.0 is known only while it is absent. A gate that returns with a worker in that pool is taken to have the same ones, or to have stopped them.
  By reading, a recovery forgets those that left since its backup, if no controller still has the last roster.

## A worker that the config has lost

- **Found by** the check of that fix, on real vLLM: 2 of 4 answers to another key were wrong, once the pool's last worker had been retired and taken out of the config.
- **Cause.** A gate asked only its config whether its decoder might have lost a fetch.
- **Fix.** Plans name the pools that have workers, or departed ones. A gate reads any vLLM's counters when it first answers, and acts on them if its config or its first plan shows workers.
  A later plan is not heeded, since a gate that has kept no dates would then put a sound decoder out for good.
- **Test.** `TestADecoderWithNoRecordWaitsForAWorkerThatTheConfigHasLost` was seen to fail without it.
- **Cost.** One more scrape of each vLLM as its gate starts. A pool that has given up its workers keeps the costs of this bug's fixes.
- **Found by the check of that fix.** A worker whose role was changed waited for itself until its engine restarted. A gate's only engine no longer does (`TestAWorkerThatBecameADecoderDoesNotWaitForItself`, seen to fail without that).
  One of several still does. An engine with no counters and no start time also stays out at each start of a gate with a new directory, for as long as the ledger lists any worker of its pool. It must then be restarted.
- **Still open.** That gate serves until its first plan comes, which is long only with no controller: `TestADecoderWhoseConfigHasLostItsWorkerTakesNoWorkBeforeItsFirstPlan`.
  To wait for a plan would keep every site's restarted gates out while controllers are down, with workers or without.
