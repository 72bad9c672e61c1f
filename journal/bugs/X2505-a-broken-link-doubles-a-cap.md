# X2505: one broken link let a key run twice its cap

**Found by** the check of the operator's tools. [X1701's fix](X1701-paused-gate-keeps-places.md) caused it for requests with an idempotency key. Those with none had it before that.

**How it showed.** A key capped at 8 had 8 long streams, and more clients that kept trying. The router's link was reset once, and 16 streams ran until they ended. The engines were simulated.

**Cause.** A gate freed a live router's places at once, but the router counts its open requests again only every half second. New requests took the places first.

**Fix.** The gate keeps such a place for 0.75 s from the router's next word, and the request takes it over when it is counted again. With no idempotency key it is kept for at most 1.75 s from the break.
That was 0.75 s at first. The check of the fixes to keys then passed a cap of 4 in 5 of 49 resets of 0.1 s (X2705), since a router tries a gate that is down only twice a second. A router that is out of touch with both counting gates for longer can still lose the place.

**Test.** router `TestARunningRequestKeepsItsPlaceWhenItsLinkBreaks` and `TestARequestKeepsItsPlaceWhileItsRouterIsBrieflyOutOfTouch`.

**Cost.** After a broken link or a router's death, a key near its cap can get a 429 for up to 1.75 s for requests that have ended. X1701's case, with a pause of 3 s, now refuses 1 of 64 requests, where it refused 56 before that fix and none after.
A lease could say how many requests its router has open. That count and the gate's would be of different moments, so a place could still be freed too soon, and it was not built.
