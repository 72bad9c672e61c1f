# X3107: a router with an old disk sealed beyond a split

**Found by** the second check of the fencing of rosters.

**How it showed.** Two of three gates were cut off, and three joined. A router learned of that, and then started on the far side from an earlier copy of its directory. From 150 s, 41 of 48 keys got two answers.

**Cause.** The change was [fenced](../fencing-rosters.md) because every router had a later roster. An old `roster.bin` undid that, as could a full disk.

**Fix.** The roster lists [runs of routers](../runs-and-origins.md), so a saved one gives a new run no right. A copy no longer speaks for its original either. The same steps then gave no second answer in 144 keys.

**Tests.** `TestARouterThatStartsFromAnOldCopyOfItsDirectorySealsNothingBeyondASplit` and `TestAKeyHasOneAnswerThroughAnyChangesOfTheGates` (`core/attempt`), `TestASavedRosterListsOnlyTheRunThatSavedIt` and `TestARouterSpeaksOnlyForRunsThatItKnowsToHaveEnded` (`control/feed`),
and `TestARouterThatRestartsWithNoControllerServesKeysBesideOneThatHasNot` (`e2e`).

**Cost.** With no leader, callers' keys are refused once every router has restarted: see [X3105](X3105-router-one-revision-behind.md).
