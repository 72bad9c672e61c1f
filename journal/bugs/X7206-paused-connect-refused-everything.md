# A paused `connect` refused everything for as long again

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** After pauses of 0.6, 0.6 and 20 s, all new requests got a 429 for 20 s, beside an idle site.

**Cause.** It refused for as long as its last stall.

**Fix.** It refuses only for as long as two stalls of that spell have each lasted.

**Test.** `TestAClientThatWasPausedOnceRefusesNothing`.

**Cost.** A process whose stalls grow begins to refuse one stall later.
