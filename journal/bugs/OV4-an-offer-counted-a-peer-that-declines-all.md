# OV4: an offer counted a peer that declines every request

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** With an adapter that the peer lacked, a firm call got 48 to 54%, and status showed a whole lease.
- **Cause:** Leaders and routers each had their own list of what must match, and the leaders' had no adapters.
- **Fix:** Both use [one predicate](../terms-for-peers.md). Routers report arrivals by adapter.
- **Test:** `TestNoRoomIsGrantedForRequestsThatRoutersWouldDecline` and `TestAPeerMustGiveAllThatARequestWouldGetAtHome`.
- **Cost:** A peer that would decline 5% of a pool's work lends none, as was already so for classes.
