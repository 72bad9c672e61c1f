# X1002: a gate at a new address was ready before routers knew of it

**Found by** the check of the last fixes to keys and memory.

**How it showed.** Gates with certificate files were restarted one after another, each at a new address, waiting for `/readyz`. A quarter to a third of requests got 503. With 3 s more for each, none did. 0.4.0 has it too.

**Cause.** Only an enrolled gate's readiness waited for its seat in the roster, and a gate was not told whether that seat had its present address.

**Fix.** A seat carries its address. Any gate fails `/readyz` until it has a seat at its own. One with a certificate file that gets no plan for 3 s is ready without, so that gates can be restarted while the controllers are down.

**Test.** `TestAGateAtANewAddressServesOnceItIsReady` (`e2e`).

**Cost.** A gate is ready about a second later. A retired gate, and the unused one of two with one name, are not ready.
