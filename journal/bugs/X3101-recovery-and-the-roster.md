# X3101: a recovery from a backup refused every key for good

**Found by** the second check of the fencing of rosters.

**How it showed.** After a backup, gates moved under their names and a router was taken away. The controllers were then recovered. All 12 new keys were refused at every probe for 240 s.

**Cause.** The leader regained the later roster's names, but not its addresses, so each gate seemed to move again with no word. It also kept the backup's routers, and waited for the one that had gone.

**Fix.** It regains the addresses, and keeps only those of its own routers that it has heard. Keys were then served at the first probe, after 10 s.

The seeded histories then found a second bug. A recovery merged all changes into one, so only the backup's gates were counted for the fence, and a roster in between could stay in use beyond a split. The changes now stay apart.

**Tests.** `TestARecoveredLeaderWaitsForNoGateOrRouterThatLeftAfterItsBackup` and `TestAGateThatIsNotWhereALostRosterHadItMayStillRunThere` (`control/feed`), and `TestARecoveryInASplitFencesEachRosterSinceItsBackup` (`core/attempt`).

**What is left.** If no router has the later roster either, the backup's gates and routers look like the far side of a split: see [X3100](X3100-keys-wait-for-a-vanished-router.md).
