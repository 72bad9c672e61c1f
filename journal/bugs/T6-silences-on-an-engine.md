# T6 (open in part): a silent request, and what its engine can show

**Found by** the project's own tests, and the check for weakened tests. The engines are simulated.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One silent prompt shut an engine with no KV gauge for 8 s | Only a gauge or a later prompt could show that it was not being read | So do other streams that take over half of the engine's time for a second, and an answered canary. It is shut for at most 1.3 s | `TestOneSilentRequestDoesNotShutAWorkingEngineWithNoMetrics` |
| A stalled stream on a working engine waited 11 s | Its first review came after 10 s | It leaves after 2 s if others have made 40 steps, the engine's count has matched the streams throughout, and no queue, prompt or shortage explains it (`core/run/stuck.go`) | `TestAStalledStreamLeavesAWorkingEngineInTime` |
| A prompt of 20 s, on engines with no metrics, needed five runs | Patience doubled from 1.4 s | After one silence, a prompt that has never given a token gets twice the target for a whole context: 42 s on the large model, and 62 s with an image | `TestLongWorkOnEnginesWithNoMetricsRunsNoThirdTime` |
| It still waited 11 s if it was alone, or its engine was busy | The rule asked for an exact count | Alone, it leaves after two quick canaries beside still counters. Beside others the count may be out by three tokens a stream, so it waits six more steps for each, and one for each byte of its longest stop string | The same, `TestAStalledStreamLeavesABusyEngineBeforeItsReview` and `TestTextThatMayBeTheStartOfALongStopStringIsAwaited` |
| With tools it waited 10 minutes on any engine that counts no tokens | Nothing bounded a withheld call | Still counters in two lulls show that none is being made. Otherwise the bound is four steps of another stream for each token of the cap, and at least 11 s | `TestAStalledStreamWithToolsLeavesAnEngineThatIsSeenToBeIdleInTime`, `TestACallIsNotWithheldForLongerThanItsCapAllows` |
| Alone on an engine with no metrics, it still waited 10 minutes whatever its cap | No other stream showed the engine's steps | It waits twice the time of its cap, at the target's pace or its own if that is slower: 102 s for 1,000 tokens on the large model. With no cap, or one of over 6,000 tokens, it still waits 10 minutes | `TestALoneStalledStreamWithToolsWaitsOnlyAsLongAsItsCapCouldTake`, seen to fail without the fix |
| An image waited 11 s on an engine that had frozen before it came | Any image was taken for a possible cause | One that met stopped streams leaves with them | `TestAnImageLeavesAnEngineThatHadStoppedBeforeItCame` |

A wider rule also moved plain text after 2 s with no metrics, and on busy engines. It cut healthy answers ([X4001](X4001-prompt-on-a-rank-moves-a-healthy-stream.md), [X4003](X4003-busy-engine-hides-count.md)), and was undone.
A stalled stream must again stay for 5 s, unless the counters would have shown hidden output.
Still counters were first believed of any engine. They are not if they show no request, as another rank's would, or have outgrown llama.cpp's six digits.
Summing the fewest tokens of each tick was dropped: streams that are read in turn count each step several times.

**Cost.** A new request that meets two hung engines in a row, both with no metrics, waits those 42 s. A withheld call that fills its cap at under half of the target's pace runs again.

## Open, since two cases look the same

In each row the gate sees the same things in both cases, for longer than 3 s. So no rule is right in both, and tests require the second.

| Case | Its twin | What the gate sees | Chosen |
|---|---|---|---|
| Long work, with no metrics and no free slot (`TestLongWorkOnAnEngineWithNoMetricsIsNotRunAgain`) | The engine hung before a first token | Good probes, no token, no answer to a canary | Leave after the time for the densest text. Plain text passes that only with a wrong profile |
| A stalled stream with tools and no metrics (`TestAStalledStreamWithToolsLeavesAnEngineWithNoMetricsInTime`) | A long call that is withheld | Good probes and canaries, no token | Wait 10 minutes unless its cap gives a bound, since the call would be cut on every engine |
| A stalled stream that no counter covers (`TestAStalledStreamLeavesAWorkingEngineThatCountsNoTokensInTime`) | Hidden output, an eviction, or a rank that another's prompt holds up | Good probes and canaries, and perhaps other streams | Wait 11 s |
| One on a busy engine (`TestAStalledStreamLeavesABusyEngineInTime`) | Hidden output | A count that is within what the other streams leave unread | Wait until hidden tokens would show |
| An image on a frozen engine (`TestAnImageLeavesAFrozenEngineInTime`) | An engine that stops while it encodes the image | Still counters, no answer to a canary | The others leave, and the image waits 10 s more |

For the second row I tried a wait of 60 s that doubles with each run. It cut every healthy call that was withheld for longer, on an engine with no metrics, or beside others on one that counts only steps (`TestOneRequestsSilenceSaysNothingAboutItsEngine`).
Such a call of 100 s would run twice and take 160 s, with no fault at all, so that was not kept. Giving no work to an engine with no metrics would stop sites that work today.

A second run beside the first would find out which case it is, but breaks the promise of one run in the twin.
Only more evidence can help. SGLang, the one engine with no metrics by default, reports its load on another endpoint. That was not built, since no real SGLang could show how fresh it is.
