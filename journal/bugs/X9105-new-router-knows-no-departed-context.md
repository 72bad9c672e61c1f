# X9105: a new router knew no context of a pool that had left

**Found by** the attempt to close [X9103](X9103-fallback-still-cut-answers-short.md), which ended the case of a router that had seen the pool.

**How it showed.** A pool's gates all stopped, then a router started, and a client heard first from that router. It was told 0, so a fallback with a shorter context ended a long answer with `length` sooner than home once would have.

**Cause.** Only a roster's members gave a pool's context. The config has an upper bound, in profile files that a router need not have.

**Fix.** The ledger keeps the last context of each pool that has no instances, and the roster carries it to routers. A router tells it only for pools that its classes list.
The leader puts the contexts in the entry, so an entry of 0.6.0 replays as it did, and a pool that emptied under 0.6.0 is not known. Nodes of 0.6.0 ignore the roster's new field.

**Not taken.** To take 0 as unbounded would have even an identical fallback refuse every uncapped request, whenever home has no engines yet or has never had that pool.

**Tests.** `TestARouterThatStartsAfterAPoolsGatesHaveLeftGivesItsContext` was seen to fail without the router's part. `TestAPoolsContextIsKeptOnlyWhileItHasNoInstances` covers the ledger's.

**Cost.** An optional field in the ledger's entries and snapshots of format 7, and in the roster, for at most 127 pools.
If two sites have both given up a longer pool that a class still lists, and home's router starts after its shorter pool has left too, the fallback refuses that class's uncapped requests. Home cannot tell which pool is coming back, and a refusal ranks below a short answer.

**What the fix broke.** Its check on real processes found that refusal with any router, as soon as home's shorter pool left. The router now goes by the context with which it last served the class. `TestAPoolThatWasGivenUpStaysUntoldWhenTheShorterOneLeavesToo` was seen to fail without that.

**What is left** is [X9601](X9601-list-of-models-omits-a-departed-context.md).
