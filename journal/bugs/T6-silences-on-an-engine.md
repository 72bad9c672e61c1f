# T6 (open in part): a silent request, and what its engine can show

**Found by** the project's own tests, and the check for weakened tests. The engines are simulated.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One silent prompt shut an engine with no KV gauge for 8 s | Only a gauge or a later prompt could show that it was not being read | So do other streams that take over half of the engine's time for a second, and an answered canary. It is shut for at most 1.3 s | `TestOneSilentRequestDoesNotShutAWorkingEngineWithNoMetrics` |
| A stalled stream on a working engine waited 11 s | Its first review came after 10 s | It leaves after 2 s if others have made 40 steps, the engine's count has matched the streams throughout, and no queue, prompt or shortage explains it (`core/run/stuck.go`) | `TestAStalledStreamLeavesAWorkingEngineInTime` |
| A prompt of 20 s, on engines with no metrics, needed five runs | Patience doubled from 1.4 s | After one silence, a prompt that has never given a token gets twice the target for a whole context: 42 s on the large model, and 62 s with an image | `TestLongWorkOnEnginesWithNoMetricsRunsNoThirdTime` |
| It still waited 11 s if it was alone, or its engine was busy or counted no tokens | The rule asked for an exact count. But the request says how much can be held back: its longest stop string | It leaves after 40 steps of one other stream, and one more for each byte of that string. A count only has to show nothing beyond three unread tokens a stream. Alone, it leaves after two quick canaries in lulls | The same, `TestAStalledStreamLeavesABusyEngineInTime` and `TestTextThatMayBeTheStartOfALongStopStringIsAwaited` |
| With tools it waited 10 minutes on any engine that counts no tokens | Nothing bounded a withheld call | Still counters in two lulls show that none is being made. Otherwise the bound is four steps of another stream for each token of the cap | `TestAStalledStreamWithToolsLeavesAnEngineThatIsSeenToBeIdleInTime`, `TestACallIsNotWithheldForLongerThanItsCapAllows` |
| An image waited 11 s on an engine that had frozen before it came | Any image was taken for a possible cause | One that met stopped streams leaves with them | `TestAnImageLeavesAnEngineThatHadStoppedBeforeItCame` |

On real processes with mock engines, the gap fell from 11.5 s to 2.0 with no metrics, beside 15 other streams, and with tools on an idle engine. A call or a stop string that was withheld for 6 s still ran once.

An older case required every stalled stream to stay for 5 s. It now requires 2 s, and other cases require the wait wherever something explains the silence.
Still counters were first believed of any engine. They are not if they show no request, as another rank's would, or have outgrown llama.cpp's six digits.
Summing the fewest tokens of each tick was dropped: streams that are read in turn count each step several times.

**Cost.** A new request that meets two hung engines in a row, both with no metrics, waits those 42 s.
A server that hides over 2 s of plain text in mid-answer has that answer moved, unless its count shows it. That took 11 s before. So has an engine with no metrics that evicts an answer for as long, while the account has room.

## Open, since two cases look the same

In each row the gate sees the same things in both cases, for longer than 3 s. So no rule is right in both, and tests require the second.

| Case | Its twin | What the gate sees | Chosen |
|---|---|---|---|
| Long work, with no metrics and no free slot (`TestLongWorkOnAnEngineWithNoMetricsIsNotRunAgain`) | The engine hung before a first token | Good probes, no token, no answer to a canary | Leave after the time for the densest text. Plain text passes that only with a wrong profile |
| A stalled stream with tools and no metrics (`TestAStalledStreamWithToolsLeavesAnEngineWithNoMetricsInTime`) | A long call that is withheld | Good probes and canaries, no token | Wait 10 minutes unless its cap gives a bound, since the call would be cut on every engine |
| An image on a frozen engine (`TestAnImageLeavesAFrozenEngineInTime`) | An engine that stops while it encodes the image | Still counters, no answer to a canary | The others leave, and the image waits 10 s more |

A second run beside the first would find out which case it is, but breaks the promise of one run in the twin.
Only more evidence can help. SGLang, the one engine with no metrics by default, reports its load on another endpoint. That was not built, since no real SGLang could show how fresh it is.
