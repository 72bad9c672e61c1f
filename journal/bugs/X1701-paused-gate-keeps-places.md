# X1701: a paused gate kept the places of requests that had ended

**Found by** the check of the fixes to caps. The engines were mocks.

**How it showed.** After one of two gates was paused for 3 s, a capped key with nothing running got 56 refusals in 4 s.

**Cause.** The gate took any broken link for a dead router, and kept its keyed requests' places.

**Fix.** A lease names its router's process. The next lease from that process frees what was kept for it, and it counts its open requests again by itself. None is now refused.

**Test.** `TestALiveRoutersEndedRequestKeepsNoPlaceAfterItsLinkBroke`.

**Cost.** A new field in a lease. Freeing them at once caused [X2505](X2505-a-broken-link-doubles-a-cap.md). If that router sends no more capped requests, the places are kept for the 4 s.
