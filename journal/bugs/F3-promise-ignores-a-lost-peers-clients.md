# A promise ignored the clients of a peer that had just lost power

**Found by** the fleet's random fault schedules. All figures are from simulated accelerators.

**How it showed.** A peer lost power 1 to 7 s before a call's deadline. The called site promised 17 to 39 kW for 30 s, and then cut 5 to 15.

**Cause.** The forecast is of present traffic, and the peer's clients take several seconds to come.

**Fix.** Nothing says how many they are. So for 10 s after a peer is lost, a short cut's promise takes every idle instance to be awake.
[The earlier cure](../fleet-faults-by-promise.md#what-still-makes-a-promise-too-high) went by the rise in arrivals. It mended only 2 of 12 such runs, probably because most promises are made before that rise.

**Test.** `TestAPromiseAllowsForTheClientsOfAPeerThatHasJustLostPower`, which was expected to fail.

**Cost.** Those promises are now 14 to 63 kW too low, and in effect promise no cut. The same happens if only the link was lost. No plan changes.

**Left.** With the loss 11 to 18 s before the deadline, four promises were from 5 kW low to 3 high. A loss after the promise is made cannot be known.
