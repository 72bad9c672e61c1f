# X1802, X1806: the chart's upgrade broke gates of 0.4.0, and it needed `recoverFrom` to be set

**Found by** the check of the fixes to certificates and enrolment, with `helm template` and a binary of 0.4.0. Neither the bugs nor the fixes were run on a cluster.

**Cause.** The first step installs the new chart on the old image. It changed the gates' pods, which restarted with no controller to enrol with, and with `--data-dir`, which 0.4.0 refuses. Apart from that, an unset `controller.recoverFrom` was read as the text `<nil>`.

**Fix.** The steps pause the gates' Deployments until their image is set. The directory is given in `STATE_DIRECTORY`, so an old image still starts. An unset value is empty.

**Test.** e2e `TestTheChartRecoversAndUpgradesOneRoleAtATime`.

**Cost.** One more command in the upgrade.
