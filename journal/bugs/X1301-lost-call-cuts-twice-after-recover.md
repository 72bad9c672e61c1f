# After a recovery, a running grid call was cut twice

**Found by** the check of the operator's tools. All figures are from simulated accelerators.

**How it showed.** The controllers were recovered from a backup that lacked a running call of 6 kW. The grid link recorded it again, with a baseline of 41.3 kW for the first 49.1, and the site went 13.8 kW under.

**Cause.** Nodes told of that command's start and baseline, but the loop dropped news of an id that the record lacked. The meter then showed a site that was already cut.

**Fix.** The loop keeps such baselines for an hour, and hands them over to the next leader. A command with that id, or with it in `baseline_of`, gets that baseline.
Lending it to any id was rejected: nodes also tell of ceilings that began months ago, and of cuts that are long over.

**Tests.** `TestALostCommandThatIsGivenAgainGetsItsFirstBaseline` in `core/loop`, and `TestACommandThatTheRecordHasLostIsRecordedOnItsFirstBaseline` in `control/api`.

**Cost.** Power comes back between the first plan and the repeat. A command with another id that starts within its baseline window of the recovery is measured on the lowered power.
