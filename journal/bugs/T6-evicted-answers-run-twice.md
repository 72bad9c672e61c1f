# T6: very long answers that their engine evicted ran twice, or failed

**Found by** the project's own drills. The engines are simulated.

**How it showed.** On two instances, 28 requests of a kind known for 500 tokens got answers of 60,000. With no fault, 11 to 17 of them ran twice.

**Causes.** An engine that runs out of KV memory queues its newest answers until older ones end. The gate ended such a run in four ways:

1. After 10 minutes, though the answers ahead of it took half an hour.
2. At once, if a review fell after it had left the queue, while its context was being read again.
3. After 11 s, on an engine with no metrics.
4. As a sign of a slow engine, if it had begun on trial. This showed only once the others were fixed.

**Fix** (`core/run/evicted.go`). The 10 minutes count from the last token of any run that was there when this one fell silent. Those all end, so a stream that is really lost still moves.
A run has the time to read its context after the queue empties. With no current gauge of memory, the account says whether it is overfull. No run that has lived through an eviction leaves for slowness.

**Tests.** `TestVeryLongAnswersThatAreEvictedRunOnceAndEndWhole` (`lab/virtual`), and those of `core/run/evicted_test.go`. The first of these replaces a case that required an evicted run to end after 10 minutes.
The drill reads the engines' logs itself. Each further run must follow an `Abort` of an evicted one, and go on from further than that began. The 28 answers may move 42 times, and six seeds have 30 to 35.

**Cost.** A stream that is really lost, on an engine that always has a queue, waits for the answers that were running, and then 10 minutes. Most evicted answers [now move](LA1-evicted-answers-wait-beside-idle-engines.md), and this wait is for the rest.

## They are still late, and no admission can prevent it

The 28 arrive within 2 s, with nothing to tell them from the answers before. All 28 cannot pass 32,000 tokens in 900,000 of memory, so some must wait, wherever they run.
To rule that out an instance could take only three requests with no `max_tokens`, each of which may fill a context. It serves 190 ordinary ones on time. Ending an answer early would be worse than a wait.
Later requests are refused, and none of them is late. `TestVeryLongAnswersWithNoCapDoNotStall` marks the wait.

The same burst also stalls on a pool that could hold it, since answers of a known kind are packed: 7 to 14 are late on 8 instances, and 1 to 6 on 20, over three seeds.
Only spreading every answer with no `max_tokens` would prevent that, which gives up the packing that a cut needs. That was not built.
