# T6 (open in part): a silent request, and what its engine can show

**Found by** the project's own tests, and the check for weakened tests. The engines are simulated.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One silent prompt shut an engine with no KV gauge for 8 s | Only a gauge or a later prompt could show that it was not being read | So do other streams that take over half of the engine's time for a second, and an answered canary. It is shut for at most 1.3 s | `TestOneSilentRequestDoesNotShutAWorkingEngineWithNoMetrics` |
| A stalled stream on a working engine waited 11 s | Its first review came after 10 s | It leaves after 2 s if others have made 40 steps, the engine's count has matched the streams throughout, and no queue, prompt or shortage explains it (`core/run/stuck.go`) | `TestAStalledStreamLeavesAWorkingEngineInTime` |
| A prompt of 20 s, on engines with no metrics, needed five runs | Patience doubled from 1.4 s | After one silence, a prompt that has never given a token gets twice the target for a whole context: 42 s on the large model, and 62 s with an image | `TestLongWorkOnEnginesWithNoMetricsRunsNoThirdTime` |

An older case required every stalled stream to stay for 5 s. It now requires 2 s where the count and other streams prove the stall.

**Cost.** A new request that meets two hung engines in a row, both with no metrics, waits those 42 s.

## Open, since two cases look the same

In each row the gate sees the same things in both cases, for longer than 3 s. So no rule is right in both, and tests require the second.

| Case | Its twin | What the gate sees | Chosen |
|---|---|---|---|
| Long work, with no metrics and no free slot (`TestLongWorkOnAnEngineWithNoMetricsIsNotRunAgain`) | The engine hung before a first token | Good probes, no token, no answer to a canary | Leave after the time for the densest text. Plain text passes that only with a wrong profile |
| A stalled stream with tools and no metrics (`TestAStalledStreamWithToolsLeavesAnEngineWithNoMetricsInTime`) | A long call that is withheld | Good probes and canaries, no token | Wait 10 minutes, since the call would be cut on every engine |
| An image on a frozen engine (`TestAnImageLeavesAFrozenEngineInTime`) | An engine that stops while it encodes the image | Still counters, no answer to a canary | The others leave, and the image waits 10 s more |
| A stalled stream, where no tokens are counted (`TestAStalledStreamLeavesAWorkingEngineThatCountsNoTokensInTime`) | Text held back as the start of a stop string | Other streams flow | Wait 10 s |

The quick verdict also fails to come on a busy engine. A scrape and the streams then differ by up to three unread tokens for each stream, which hides one withheld answer. It needs another stream as a witness, too.

A limit from `max_tokens` would shorten the 10 minutes for some requests. We did not build it: an engine with no metrics may be slow or have a queue, and the gate would know of neither.
