# X4302: a clean restart after retirements refused every key

**Found by** the second check of runs and origins, on real processes. It came with [origins](../runs-and-origins.md#gates).

**How it showed.** Two gates were retired, stopped and brought back with their directories. One then restarted, and every caller's key got a 503 for 2 minutes. In a record under faults, 90% were refused for over 9 minutes.

**Cause.** A gate that rejoined got a new origin. Once it left again, the two changes' origins differed, so it was taken for another gate that had hidden the first.

**Fix.** Gates report their memory. If it has the origin with which the gate left unheard, the leader gives it that origin again.

**Test.** `TestGatesThatAreRetiredAndReturnWithTheirDiariesRefuseNoKey` (`core/attempt`). The histories now retire gates and bring them back.

**Cost.** One more revision of the roster at such a return.

**Still open.** A sign of a true loss can outlast it: a router that restarts dates the listed changes anew, and each new leader begins to settle them anew. The roster would have to carry their ages, which was not tried. `TestARouterThatRestartsDoesNotProlongTheRefusalsAfterALoss` shows it.
