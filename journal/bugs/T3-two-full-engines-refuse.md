# T3: two engines that said "full" refused a request on a half-idle site

**Found by** the request-path check.

**How it showed.** With 4 of 8 engines answering that their queue was full, and 4 idle, 16 to 23 of 90 requests got a 429.

**Cause.** A request left out only the last engine that had turned it down, so it needed a count to end its search, and that count was two. A moved answer instead paused for up to 0.4 s after each such engine.

**Fix.** A request now remembers every engine that said so, and goes on at once without them (`core/attempt/recover.go`). It is refused when the rest have no room, or when half of its first token's time is gone.
Gates are told its own deadline, not the longer one of a moved answer. The same site now refuses none of 90.

**Tests.** `TestARequestFindsTheOneEngineThatIsNotFull`, `TestARequestIsRefusedOnceEveryEngineHasSaidThatItIsFull` and `TestFullEnginesDoNotUseUpTheTimeForAFirstToken` (`core/attempt`).

**Cost.** Where every engine is full, a refusal takes longer, and its body is sent more often. A gate still passes over such an engine for 0.25 s, which bounds that for each engine.
