# No alert fired for a passed ceiling, dead nodes or `needs_recovery`

**Found by** the check of 0.6.0's deployment files, with real Prometheus.

**How it showed.** In each case nothing had fired after 130 s.

**Cause.** No metric had a limit's shortfall. `EbbgateNodesSilent` waited 2 minutes, and a dead node leaves the roster after one. `ebbgate_controller_leader` was 1 on a restored controller that withheld its plans. The rules' tests made up their series, so they passed.

**Fix.** `ebbgate_limit_shortfall_watts` and `EbbgateLimitPassed` are new. `EbbgateNodesSilent` looks back over 3 minutes, and not by `keep_firing_for`, which Prometheus before 2.42 refuses. A restored controller is no leader in metrics, so `EbbgateNoLeader` fires.

**Tests.** `TestTheWorstShortfallOfEachFeedsLimitsIsExported`, `TestARestoredControllerIsNoLeaderInMetrics`, and two new cases of `TestAlertRulesPassPromtool`.

**Cost.** A silence of 45 s now warns, where it took 2 minutes.
