# S9: a key capped at 4 ran 84 requests

**Found by** the stress check.

**How it showed.** Four clients each sent a request with a new `Idempotency-Key`, left after 0.15 s and sent the next. The mock engines ran 84 at once, and none was refused.

**Cause.** The router gave the place back when the client left, while the gate ran the answer for 3 s more in case it came back.

**Fix.** The router keeps the place, and asks the gate to say when the run has stopped or has a reader again. The same load now runs 4 at most.
Holding it for a fixed 3 s would be simpler, but would refuse a client that had come back and finished.

**Test.** `TestAnAbandonedRunKeepsItsPlaceUntilItStops`, `TestARepeatTakesOverTheAbandonedPlace`.

**Cost.** A new message between routers and gates. A key at its cap that cancels such a request waits up to 3 s for the place. A dead router's places are still freed at once, while their runs go on for those 3 s.
