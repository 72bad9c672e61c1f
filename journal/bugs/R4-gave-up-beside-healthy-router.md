# The client gave up after a router had come back

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** Three of four routers were paused, and the fourth was down for 20 s. Up to 9 of 16 answers failed, 14 s after it was back.

**Cause.** Routers that had failed were sent the request one by one, for up to 7 s each.

**Fix.** They are all probed at once, those that refuse again and again, and the request goes to the first that is ready. An answer that may have started is not sent to one that answers no probe. If patience ends in silence, every router gets one last probe.

**Tests.** `TestARouterThatComesBackIsFoundAmongHungOnes`.

**Cost.** With every router hung, `answer_failed` comes up to 5 s later.
