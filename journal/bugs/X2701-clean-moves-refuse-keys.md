# X2701, X2702: gates that stopped cleanly and moved got keys refused

**Found by** the check of the fencing of rosters.

**How it showed.** Gates with certificate files were stopped and started on other hosts. Just after a router's restart, all keys were refused for 140 s. If the routers had moved too, they were refused for good.

**Cause.** Only an enrolled gate reported that it had handed over. And one that had found no heir counted as still able to vouch for the earlier roster.

**Fix.** Every gate reports its hand-over. Once it is replaced or retired, it counts as stopped for [the fence](../fencing-rosters.md), and the roster names the keys whose seals it kept.
It may yet start again beyond a split, so its next process vouches for no roster until a leader's word reaches it. Without that, 48 of 48 keys got two answers on real processes.

**Tests.** `TestAGateThatALeaderHeardStopVouchesForNoRosterWhenItComesBack` (`serve/registrar`), `TestAGateWithACertificateFileReportsThatItHasHandedOver` (`serve/router`) and `TestAGateThatResignedWithSealsAndHasMovedLeavesThemInTheRoster` (`control/feed`).

**Cost.** Such a gate takes 0.2 s longer to stop. If most gates stop while a controller leads, and start when none does, callers' own keys are refused until one does. Only the leader of that moment has its word. If that is lost too, and the routers and gates all move without their disks, the old routers must be retired: it looks just like a split.
