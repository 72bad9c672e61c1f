# With one of three controllers lost, `helm upgrade` left no leader

**Found by** [the check on Kubernetes](../checking-kubernetes.md).

**How it showed.** Callers' keys failed for 89 s.

**Cause.** The rollout restarted a second controller, which [waits to hear from the first](../rejoin-guard.md).
That wait cannot go. Say that A and B commit an entry that C lacks, A is lost, and B starts on an older copy of its disk. B and C then see just what they would see after a plain restart with no such entry. Whatever lets them elect in the second case loses the entry in the first.

**Fix.** The chart looks at the live StatefulSet, and refuses to change the controllers' pods while exactly a quorum is ready. Other roles can still be upgraded.
That cannot cover `helm rollback`, Argo CD or a loss in mid-rollout. So a controller's pod also asks `/spared` before it stops. The reply waits while another member is silent or behind, and there would be no quorum without this one. It comes at once if all that run are stopping, and after 15 s with no leader, so that a recovery can begin.
A member whose caller gives up no longer counts as stopping. At first it did for 10 s, which let the next one go.
SIGTERM itself does not wait, or the steps that stop every controller in turn would hang at the second.
The grace period is now a week, and the annotator had waited for its end before it replaced a lost node's controller. It now waits 30 s from when such a pod is both deleted and unready, or was evicted from a failed node.

**Test.** `TestTheChartRestartsNoControllerThatTheQuorumNeeds`, with real Helm and a mock of the Kubernetes API, whose last case failed before. Those in `leave_test.go`, and `TestAControllerThatTheQuorumHoldsIsNotStranded`. On a real cluster, the test of the chart restarts the StatefulSet beside a missing controller, and gives a cordon meanwhile.

Each was seen to fail with a part of the fix taken out, but for the one on a real cluster:

| Taken out | Fails |
|---|---|
| The wait | Three of the four in `leave_test.go` |
| Waiting for a member to catch up | `TestAMemberThatTheQuorumNeedsStopsOnlyOnceTheMissingOneHasCaughtUp` |
| Hearing that others are stopping | `TestTwoMembersDoNotEachStopByCountingOnTheOther`, and `TestAMemberIsNotHeldUnlessThatKeepsALeader` |
| The 15 s with no leader | The second of those |
| Forgetting a caller that gave up | `TestAMemberWhoseCallerGaveUpIsNotTakenToBeStopping` |
| The annotator's 30 s | `TestAControllerThatTheQuorumHoldsIsNotStranded` |
| The `preStop` hook | `TestTheChartRestartsNoControllerThatTheQuorumNeeds` |

**Cost.** A rollout waits for the missing controller. A controller that hangs while its pod is deleted, and still passes for ready, must be deleted by force. A pod that is killed, or held for over a week, still leaves no leader, for the reason above.
