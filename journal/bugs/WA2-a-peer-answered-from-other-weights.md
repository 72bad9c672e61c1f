# WA2: a peer answered from weights that the sender lacked or had cordoned

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** While a peer restarted on new weights, 9 to 24 of about 490 answers came from them. A revision that the sender had cordoned gave 46 of 47 answers in a cut.
- **Cause:** A guest's proposal accepted any revision, and nobody checked the gate's reply. Routers and leaders each listed every revision in the roster.
- **Fix:** A guest's proposal names its revision, and both routers check the model that the gate gives. `lease.Pool.Wanted` lists the sender's weights for routers and leaders alike. See [the design](../terms-for-peers.md).
- **Test:** `TestBothSitesCheckTheWeightsThatAGateNames`, `TestAPeerIsAskedOnlyForRevisionsThatWouldServeAtHome` and `TestNoRoomIsGrantedForRequestsThatRoutersWouldDecline`.
- **Cost:** No room is lent on such a revision. A request that a peer of 0.6.0 starts on other weights runs again at home.
