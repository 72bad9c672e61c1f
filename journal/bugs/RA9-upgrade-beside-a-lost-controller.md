# With one of three controllers lost, `helm upgrade` left no leader

**Found by** [the check on Kubernetes](../checking-kubernetes.md).

**How it showed.** Callers' keys failed for 89 s.

**Cause.** The rollout restarted a second controller, which [waits to hear from the first](../rejoin-guard.md).
That wait cannot go. Say that A and B commit an entry that C lacks, A is lost, and B starts on an older copy of its disk. B and C then see just what they would see after a plain restart with no such entry. Whatever lets them elect in the second case loses the entry in the first.

**Fix.** The chart looks at the live StatefulSet, and refuses to change the controllers' pods while exactly a quorum is ready. Other roles can still be upgraded.

**Test.** `TestTheChartRestartsNoControllerThatTheQuorumNeeds`, with real Helm and a mock of the Kubernetes API.

**Cost.** `helm rollback`, Argo CD and a loss in mid-rollout are not covered. Five controllers, the chart's default, bear those.
