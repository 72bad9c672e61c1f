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
- **Limit.** A worker that left under controllers of 0.6.0 is known only while it is absent.

## A worker that the config has lost

- **Found by** the check of that fix, on real vLLM: 2 of 4 answers to another key were wrong, once the pool's last worker had been retired and taken out of the config.
- **Cause.** A gate asked only its config whether its decoder might have lost a fetch.
- **Fix.** Plans name the pools that have workers, or departed ones. A gate reads any vLLM's counters when it first answers, and acts on them if its config or its first plan shows workers.
  A later plan is not heeded, since a gate that has kept no dates would then put a sound decoder out for good.
- **Test.** `TestADecoderWithNoRecordWaitsForAWorkerThatTheConfigHasLost` was seen to fail without it.
- **Cost.** One more scrape of each vLLM as its gate starts. A pool that has given up its workers keeps the costs of this bug's fixes.
- **Found by the check of that fix.** A worker whose role was changed waited for itself until its engine restarted. A gate's only engine no longer does (`TestAWorkerThatBecameADecoderDoesNotWaitForItself`, seen to fail without that).
  One of several still does. An engine with no counters and no start time also stays out at each start of a gate with a new directory, for as long as the ledger lists any worker of its pool. It must then be restarted.

## Before the first plan

- **How it showed.** On vLLM 0.10.2, as above, but with the controller down and the router restarted, so that no node had a plan to pass on. The new gate was ready in 3 s, and the one long prompt that was being read as the stall ended got a wrong answer.
- **Cause.** That gate served until its first plan came.
- **Fix.** With no plan, and counters that its directory does not explain, a gate asks its engine for a context. One that offers none has no connector, has never fetched, and serves.
  Any other is put out as a decoder with no record. A router's roster clears it in the usual way, which needs no controller, and so does a first plan that shows no worker. A gate that already has a plan now judges before its engine is up, not beside that.
  In the same case the decoder stayed out and refused that prompt. It returned 0.6 s after its engine restarted, still with no controller.
- **Not built.** To wait for the plan alone would keep out every engine with a connector for as long as controllers are down, and the simulated engines all have one.
- **Tests.** `TestADecoderWhoseConfigHasLostItsWorkerTakesNoWorkBeforeItsFirstPlan` was expected to fail. `TestAnEngineWithNoConnectorServesBeforeItsFirstPlan`, `TestAnEngineWhosePoolNeverHadAWorkerServesWithNoPlan` and `TestAFirstPlanWithNoWorkersEndsTheWaitForAnAbsentGate` guard the cost.
- **Cost.** The table has the seconds from a gate's start until it was ready, with a new directory and a vLLM that had aborted prompts, in a pool with no workers. Each is the range of three starts.
  With no plan, an engine that has a connector or fails the test also needs a router of this release, so routers are upgraded first. The test holds one of its blocks until vLLM's timeout.

| Engine | Controller | Before | After |
|---|---|---|---|
| No connector | Up | 0.62 | 0.61 to 0.64 |
| No connector | Down, and no node has a plan | 3.05 | 3.05 to 3.06 |
| Connector | Up | 0.63 to 0.67 | 0.64 to 0.69 |
| Connector | Down, and no node has a plan | 3.05 to 3.06 | 4.06 |

## Still open

These were open in 0.7.0. [A rule that asks only the engine](../what-an-engine-remembers.md) has since closed them, and replaced every fix above that remembers workers.

Each needs a stalled fetch, a gate with no record of it, and a worker's engine that runs on. Only the first two have been shown on real processes.

- **A recovery has forgotten the worker:** `TestADecoderWithNoRecordWaitsForWorkersThatARecoveryMayHaveForgotten`. On vLLM 0.10.2, a worker joined after the backup and was retired in a stall. After `recover`, a gate with a new directory served, and gave a wrong answer.
  11cd04f7 closed this, and [was taken back](X10311-a-recovery-kept-sound-decoders-out.md).
- **A gate returns without one of its several workers:** `TestAGateThatDropsOneOfItsWorkersIsRememberedUntilItHasBoth`. Any one worker clears the entries of all that its gate had in that pool. On vLLM 0.10.2 the decoder served during the stall, though neither of two tries gave a wrong answer.
  11cd04f7 closed this, and [was taken back](X10312-old-entries-replayed-to-another-roster.md).
- **A router's roster is older than the worker,** in the two cases that [X10310](X10310-a-saved-roster-cleared-a-decoder.md) leaves.
- **A gate returns with another worker in the place of one:** `TestAWorkerThatItsGateExchangesForAnotherIsRemembered`. Its engines' id changes, but so it does when its host reboots or its container restarts.
  To go by that id would keep decoders out for good after a rollout of such gates. To tell these apart, the ledger would need each worker's URL.
- **A recovery goes back to before the pool's first worker, and the config has lost its last:** `TestADecoderWaitsForAWorkerThatBothTheLedgerAndTheConfigHaveLost`. The gate's plan then shows no worker.
  To doubt every pool after a recovery would keep engines out until they restart on sites that never had a worker, whose gates keep no dates.
- **The ledger starts empty,** by reading. That looks like a new site, whose engines may have served under another router.
