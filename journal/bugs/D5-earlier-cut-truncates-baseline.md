# An earlier command cut short a later one's baseline evidence

**Found by** the commands check and the grid check.

**How it showed.** After a short test cut, a cut whose 45 s window reached back before the test had 15 of 45 samples.

**Cause.** The ledger took no row that was older than its newest.

**Fix.** As for [gaps](D5-gap-in-the-meters-record.md): the leader consults its own samples and periods first.

**Test.** `TestABaselineWindowReachesBackPastAnEarlierCommand` in `control/api`.

**Cost.** None.
