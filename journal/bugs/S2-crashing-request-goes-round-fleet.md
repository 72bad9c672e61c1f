# S2: one request that crashed engines took 12 of them, or all, and was then called safe to retry

**Found by** the request-path check.

**How it showed.** When vLLM's core dies on a prompt, its web server still sends one error event. With 16 such engines, a new request killed 12 in 1.9 s and got a
503 with `X-Should-Retry: true`. One that had already moved killed all 16.

**Cause.** The gate took "an error before any event, from an engine that is now dead" to mean that the engine was dead beforehand, and so had done nothing. Such runs
counted toward no limit. The same mistake had three more forms:
- a 503 from a proxy in front of the crashing engine, or a refused connection on an answer's second call, also counted as unstarted;
- four tokens cleared the count, so a request that crashed each engine at its fifth token had no limit;
- in a pool of under six, the request ended in `answer_interrupted`, which clients repeat once the engines are back.

**Fix.** A run is unstarted only on proof: its first connection was refused, or an engine said 429 or 503 and then showed that it lives. Two counters became one, `strikes`.
A run whose engine died clears it only by lasting a minute. A request under which two engines died, with none left, ends in `answer_failed`.
An accepted request that full engines turn down now backs off, and gives up after 10 minutes.

**Tests.** `TestARequestBringsDownAtMostSixEnginesHoweverTheyDie` and `TestARequestThatBringsDownASmallPoolIsNotToBeRepeated` (`serve/router`), and two rows of
`TestHowOftenARequestRunsWhenEveryEngineFailsIt`. `TestARequestThatFindsOnlyDeadEnginesIsRefused` had engines that answered 503 and were dead, which cannot be told from a
crash. Its engines now refuse connections.

**Cost.** An innocent request that meets six dead engines whose web servers still answer, before their gates have probed them, gets `answer_failed` instead of a refusal.
So does an answer whose engine dies six times in a row, each within a minute.
