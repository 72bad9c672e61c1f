# X706: a router that had missed a join failed all keys, and stayed preferred (partly fixed)

**Found by** the check of the fixes to keys.

**How it showed.** A router lost only the controllers, and a gate joined. Its 4 running answers failed, and it refused 20 of 20 new keys, while `/readyz/preferred` gave 200.

**Cause.** Gates give no vote to a router with an old roster, and nothing told its readiness. Gates have no roster to give it.

**Fix.** It fails `/readyz/preferred` from a second after the first such refusal, and says why. Its running answers still end in `answer_interrupted`, and can be repeated at another router.

**Tests.** `TestARouterThatHasMissedAChangeOfTheGatesIsNotPreferred` (`serve/router`). `TestAnAnswerEndsAtARouterThatHasMissedAJoin` (`core/attempt`) is expected to fail.

**Cost.** None.
