# A site that waited for `recover` went on granting leases

**Found by** a check of the operator's tools, on simulated accelerators.

**How it showed.** A healthy peer offered 27.5 kW and cut 21.9, with no request served away.

**Cause.** A restored leader withholds its plans, so its routers never hear of a lease. It granted them all the same.

**Fix.** It grants nothing, gives that reason, and asks for nothing.

**Test.** `TestARestoredLeaderGrantsPeersNothing`, which was seen to fail without the fix.

**Cost.** None.
