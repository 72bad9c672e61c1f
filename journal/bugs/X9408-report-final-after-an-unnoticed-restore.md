# An area's report was final after a restore that no node noticed (partly open)

**Found by** a check of the operator's tools, on real processes.

**How it showed.** A site was restored from a backup made in the hold, started, and then recovered. No change had been lost, so nodes noticed nothing. Five intervals that were `met` became one, in a final report with nobody `missing`.

**Cause.** `recover` counted the lost time from the part's end, which the restored leader had just recorded.

**Fix.** It counts from the last sample or change, as [a noticed restore](X8306-report-final-after-a-restore-or-an-empty-start.md) does.

**Test.** `TestAReportMissesASiteThatIsRecoveredAfterARestoreThatNoNodeNoticed`, which was seen to fail without the fix. Its check from before `recover` is expected to fail.

Its first form made a site missing from a call with no release ramp, after a recovery that had lost nothing: the last sample is then just before the end. So an end also counts if the record's rows come within 6 s of it. `TestARecoveryThatLosesNothingLeavesAPastReportFinal` was seen to fail without that.

**Cost.** A copy that lacks only the last 6 s of a hold is not named.

**Left.** Until `recover`, the ledger is byte for byte that of controllers which stopped at the backup, and nodes have no change that it lacks. To name such a site would keep every report with an outage in it from becoming final. The lost time is `incomplete`, so nothing is overstated. The same goes for after `recover`, if the restored leader had recorded later samples.
