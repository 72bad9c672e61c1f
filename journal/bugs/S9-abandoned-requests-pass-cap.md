# S9: a key capped at 4 ran 84 requests

**Found by** the stress check.

**How it showed.** Four clients each sent a request with a new `Idempotency-Key`, left after 0.15 s and sent the next. The mock engines ran 84 at once, and none was refused.

**Cause.** The router gave the place back when the client left, while the gate ran the answer for 3 s more in case it came back.

**Fix.** The router keeps the place, and asks the gate to say when the run has stopped or has a reader again. The same load now runs 4 at most.
Holding it for a fixed 3 s would be simpler, but would refuse a client that had come back and finished.

**Test.** `TestAnAbandonedRunKeepsItsPlaceUntilItStops`, `TestARepeatTakesOverTheAbandonedPlace`.

**Cost.** A new message between routers and gates. A key at its cap that cancels such a request waits up to 3 s for the place.

## When the router dies

Its places were freed with its links, while its keyed runs went on for 3 s. A counting gate now keeps such a place for 4 s if the link broke, or 14 s if it is short of CPU, and the next request with that `Idempotency-Key` takes it over.
The run's own gate would know best, but gates have no links to each other.

**Test.** `TestADeadRoutersRunKeepsItsPlaceUnderACap`, `TestARepeatTakesOverADeadRoutersPlace`.

**Cost.** After a router dies, a key at its cap waits 4 s for places whose clients do not come back. A run can still outlast its place if only its own gate is short of CPU.
