# X1405: a third gate hid the arbiters' seals

**Found by** the check of arbiters and diaries.

**How it showed.** One gate and the controllers sealed 24 keys. That gate lost its disk, the router restarted, and a third gate joined. All 24 got a second answer.

**Cause.** A site of three gates asked no arbiter.

**Fix.** A census asks them while the site may lately have had two gates. It goes on without them if they are silent, since a larger site must not need its controllers.

**Tests.** `TestASiteThatHasGrownFromTwoGatesStillAsksItsArbiters` (`core/attempt`).

**Cost.** The routers of a young site of up to 64 gates open a link to each controller.
