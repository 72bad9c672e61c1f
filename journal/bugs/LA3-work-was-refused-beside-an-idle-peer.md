# LA3: work was refused beside an idle peer

- **Found by:** the checks of 0.6.0's fleets and operator's tools.
- **How it showed:** 21 of 21 waiting jobs were refused. A cordoned pool gave every request a 503. Photos of 11 MB cut the share of work that left from 100% to about 42%.
- **Cause:** Only work that had started earned a lease. Only an overload overflowed. The wait for a verdict allowed for one round trip, and its end shunned the peer.
- **Fix:** Routers report work that is refused or within 3 s of the end of its wait, and leaders ask for the greater of that and the work that starts. A pool that is out of service overflows. A forward allows for its body's round trips, stays at home if they take too long, and shuns nobody if it is large.
- **Test:** `TestWaitingWorkAsksForALeaseBeforeItsTimeRunsOut`, `TestWorkThatHasOnlyBeenRefusedEarnsALease`, `TestAPoolThatIsCordonedOverflowsToAPeer` and `TestALargeBodyLeavesOnlyIfItCanCrossInTimeAndShunsNoPeer`.
- **Cost:** A lease is a rate, so a large batch whose waits all end at one moment may still be refused in part.
- **Weights that a restart forgot:** Gates that restarted beside dead engines could name no revision, so no peer matched. A gate now keeps each engine's last model, weights and context in its `--data-dir`, and declares them until the engine answers. `TestAGateThatRestartsBesideADeadEngineDeclaresItsLastWeightsUntilItAnswers` failed without that. Adapters are not kept.
- **What is left:** A gate with a new directory, as in a new pod. The leader could keep the earlier declaration, but cannot tell an engine that has not answered from one that names no weights, and a guess could give a client other weights.
