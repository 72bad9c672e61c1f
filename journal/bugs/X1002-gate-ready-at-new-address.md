# X1002: a gate at a new address is ready before routers know of it (open)

**Found by** the check of the last fixes to keys and memory.

**How it shows.** Gates with certificate files were restarted one after another, each at a new address, waiting for `/readyz`. A quarter to a third of requests got 503. With 3 s more for each, none did. 0.4.0 has it too.

**Cause.** Only an enrolled gate's readiness waits for its seat in the roster, and a gate is not told whether that seat has its present address. The fix for twin gates keeps the old address up to a second longer.

**Not tried.** The hub already knows whether the seat is current. Send that with the seat, and let any gate whose seat is not current fail `/readyz`.

**Test.** `TestAGateAtANewAddressServesOnceItIsReady` (`e2e`) is expected to fail.
