# X2703: with no leader, a new router refused every key but was preferred

**Found by** the check of the fencing of rosters.

**How it showed.** A router started while no controller led. It passed `/readyz/preferred`, and status advised retiring healthy gates.

**Cause.** No roster lists such a router, so [it may not seal](../fencing-rosters.md). Nothing told its balancer.

**Fix.** It fails `/readyz/preferred`, and status says that it needs a leader. It still refuses callers' own keys.

**Test.** `TestARouterThatNoRosterListsIsNotPreferredWhileNobodyLeads` (`core/attempt`).
