# X2505: a router that counted a cap alone started from zero

- **Found by:** `TestARunningRequestKeepsItsPlaceWhenItsLinkBreaks`, which failed 21 of 48 times on a loaded machine.
- **How it showed:** Just after a link broke, a key capped at 1 ran a second request, which had an idempotency key. One with none is stopped earlier.
- **Cause:** No gate answered, so the router counted alone. Its own count held only the requests that had also come while it was alone.
- **Fix:** It counts every request that has a place. The test then passed 48 of 48 times under the same load.
- **Test:** `TestARouterThatCountsAloneKnowsOfItsRunningRequests`.
- **Cost:** None.
