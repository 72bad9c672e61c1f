# X2702: a clean move of routers and gates to new hosts refused keys for good

**Found by** the check of the fencing of rosters.

**How it showed.** Routers and three gates with certificate files were stopped with SIGTERM, and started under their names on new hosts. Every caller's key was refused.

**Cause.** Such gates did not report their hand-over, so the move looked like a split.

**Fix.** Every gate reports it: see [X2701](X2701-clean-moves-refuse-keys.md).

**Test.** `TestAGateWithACertificateFileReportsThatItHasHandedOver`.

**Cost.** Such a gate takes 0.2 s longer to stop.
