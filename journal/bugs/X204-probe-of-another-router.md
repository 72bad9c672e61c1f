# Behind a balancer, one router's hang ended another's answers

**Found by** the check of clients and connectors. Engines were simulated.

**How it showed.** Four answers that were not streamed ran on one router behind nginx, and an idle router hung. `connect` dropped them, and some ran twice or never came.

**Cause.** One silent probe ended a try, though the balancer had given that probe to the other router.

**Fix.** With only one address, a try that has had no event is left only after four notices, 6 s, in which no probe was answered. An open stream is left as before, since it resumes where it was.

**Tests.** `TestProbesThatABalancerGivesToAHungRouterEndNoOtherRoutersAnswer`, `TestTheOnlyAddressIsLeftIfItAnswersNoProbe`.

**Cost.** With one address, such a try leaves a dead connection after 6 s, not 1 s.
