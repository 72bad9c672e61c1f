# X6001 (mostly fixed): requests that are not streamed were late on a slow llama.cpp

**Found by** the project's own tests. The engine is simulated.

**Cause.** llama.cpp has no running count of its tokens, so only replies showed its speed, [ten seconds too late](../asking-in-the-clients-mode.md#an-engine-with-no-running-count).

**Fix.** Its `/slots` give each running answer's length. What the median answer gains between two scrapes now corrects the account, as vLLM's count does (`serve/upstream/slots.go`).
Its count of steps was not used: that has only six digits, and a draft model makes several tokens in a step.

These are 90 s at 25 requests a second, admitted and late:

| Times slower than its profile | 1 | 1.4 | 1.6 | 2 |
|---|---|---|---|---|
| Streams | 1,025, 0 | 599, 0 | 463, 0 | 273, 0 |
| Replies alone | 879, 0 | 473, 0 | 355, 2 | 206, 26 |
| Slots, counted from the first gain | 1,009, 0 | 554, 0 | 455, 4 | 254, 5 |
| **Slots, counted from the scrape before it** | 1,018, 0 | 562, 0 | 455, 0 | 250, 3 |

**Tests.** `TestRequestsThatAreNotStreamedAreOnTimeOnAFullLlamaCpp` (`core/run`) failed without the slots. `TestLlamaCppsSlotsShowHowFarEachAnswerHasGone` (`serve/upstream`) reads them.

**Cost.** None. It admits up to 28% more.

**What is left.** A gain needs two scrapes, so an engine at half speed that is flooded from its first second takes too many: 10 are late at 45 a second.
An engine that shows no lengths and no count is as before. Any fixed margin for it is passed by a slower engine, and one of 1.5 already costs a fifth of its work.
