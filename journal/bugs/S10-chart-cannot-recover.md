# The Helm chart could not run `recover`, nor upgrade in order

**Found by.** Reading.

**Cause.** The image has no shell, a running controller locks its data, and one `image` restarted every role at once.

**Fix.** `controller.stopped` stops them and inspects each volume with a Job, and `controller.recoverFrom` recovers from one. Each role can have its own image.

**Test.** e2e `TestTheChartRecoversAndUpgradesOneRoleAtATime` renders the chart. No cluster has run it.

**Cost.** None.
