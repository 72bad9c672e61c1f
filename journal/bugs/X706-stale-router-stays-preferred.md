# X706: a router that had missed a join failed all keys, and stayed preferred

**Found by** the check of the fixes to keys.

**How it showed.** A router lost only the controllers, and a gate joined. Its 4 running answers failed, and it refused 20 of 20 new keys, while `/readyz/preferred` gave 200.

**Cause.** Gates give no vote to a router with an old roster, and a detour carried no roster.

**Fix.** A gate that carries a router's plans also gets the roster, and passes it on. The signed plan names it, so no gate can forge one. A router that still has none fails `/readyz/preferred`, and says why.
On real processes it then finished 4 of 4 running answers and served 50 of 50 new keys, against 0 and 8.

**Tests.** `TestACutOffRouterLearnsOfANewGate` (`control/feed`), and `TestARouterThatHasMissedAChangeOfTheGatesIsNotPreferred` (`serve/router`).
The first replaces `TestAnAnswerEndsAtARouterThatHasMissedAJoin`, which asked for a seal by the old roster. That would be unsafe.

**Cost.** Such a gate holds a roster.
