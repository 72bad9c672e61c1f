# X9105: a new router knows no context of a pool that has left (open)

**Found by** the attempt to close [X9103](X9103-fallback-still-cut-answers-short.md), which ended the case of a router that had seen the pool.

**How it shows.** A pool's gates all stop, then a router starts, and a client hears first from that router. It is told 0, so a fallback with a shorter context ends a long answer with `length` sooner than home once would have.

**Cause.** Only a roster gives a pool's context. The config has an upper bound, in profile files that a router need not have.

**Options, not built.** To take 0 as unbounded would have even an identical fallback refuse every uncapped request, whenever home has no engines yet or has never had that pool.
The ledger could keep each pool's last context, but could not tell a pool that is away from one that has gone for good.

**Test.** `TestARouterThatStartsAfterAPoolsGatesHaveLeftGivesItsContext` is expected to fail.
