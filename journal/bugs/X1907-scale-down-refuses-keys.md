# X1907: stopping several gates at once refused keys for up to a second

**Found by** the check of the newest fixes to keys.

**How it showed.** At 40 new keys a second, 8 enrolled gates were scaled down at once. Going to 6, 4 and 2 refused 2, 6 and 20 keys, the last over 0.9 s. One at a time refused none of 447.

**Cause.** A gate stops voting as its hand-over begins, and leaves the roster only after it. A new request waits 0.2 s for proof.

**Fix.** Such a gate replies that it is leaving, and listens until it is off the roster. A request that lacks its vote then waits for the new roster, for up to 2 s. Other refusals are as quick as before.

**Tests.** `TestANewKeyWaitsWhileTwoOfItsRegistrarsHandOver` (`core/attempt`) and `TestARegistrarThatHasResignedSaysWhetherItIsLeaving` (`serve/registrar`). On real processes, going from 8 gates to 2 refused none.

**Cost.** Such a request can miss its first token's target. One is still refused if both hand-overs take over 2 s.
