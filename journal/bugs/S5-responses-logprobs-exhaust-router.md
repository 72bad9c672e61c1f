# S5: Responses streams with logprobs took a router to eight times its memory limit

**Found by** the stress check.

**How it showed.** 16 streams of 8,000 tokens with 20 alternatives took a router of 512 MiB to 1,568, and 48 took it to 4,105. The engine was a mock.

**Cause.** The last four events each repeat all logprobs. They were built in one buffer, and charged only afterwards.

**Fix.** The router reserves twice the estimate before any work, and writes those events 64 KiB at a time from the one copy that it holds. The 16 now take 93 MiB.
A translated answer that is not streamed waits at its gate until there is room for its copies too.

**Test.** `TestAResponsesStreamReservesRoomForItsLogprobs`, `TestLogprobsAreRepeatedWithoutBeingCopiedWhole`.

**Cost.** 3 of the 16 are served at once, and the rest get a 429. Past 256 KiB, a translated answer's pieces are written by its own goroutine, and not by the link's reader.

## With no cap

A stream that outgrew its reservation was still charged only afterwards, so nothing bounded it. Its events now wait at the gate until the router has room to keep them.
Streams that all wait while they hold memory would wait for ever, so one at a time may go past the budget. Kept logprobs count once and a quarter, which is about what they take, and not twice.
With only the rule for new requests, two keys' streams waited beside a free quarter of the budget. So growth may fill seven eighths.

**Test.** `TestResponsesLogprobsWithNoCapStayWithinARoutersBudget`, `TestSharesThatGrowTakeTurnsPastTheirRoom`.

**Cost.** A stream past its key's share is late, by as long as the one ahead of it runs.

That first test passed with the wait taken out, since its streams fitted the budget. It now fills the budget first, and checks that they stop within their reservations, go on once there is room, and are charged for all that is kept.
It fails if the router charges without waiting, and if it does neither.
