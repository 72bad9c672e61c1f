# X2705: a brief reset of a router's links still let a cap be passed

**Found by** the check of the fixes to keys.

**How it showed.** A key passed its cap of 4 in 5 of 49 resets of 0.1 s.

**Cause.** [X2505's fix](X2505-a-broken-link-doubles-a-cap.md) kept a request's place for 0.75 s, but a router tries a gate that is down only twice a second.

**Fix.** The place is kept for longer.

**Test.** `TestARequestKeepsItsPlaceWhileItsRouterIsBrieflyOutOfTouch`.

**Cost.** After a broken link, a key near its cap can get a 429 for up to 1.75 s for requests that have ended.
