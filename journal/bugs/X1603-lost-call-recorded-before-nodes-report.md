# A lost grid call got a stale baseline if nodes reported late

**Found by** the check of the fixes to the ledger and to cuts. All figures are from simulated accelerators.

**How it showed.** After a recovery, the grid link recorded a running call before nodes reached the leader. Its baseline was the backup's 35.3 kW for 47.8, and the site went 13.7 kW under for a cut of 6.

**Cause.** Lost baselines were looked up only as a command was submitted. Later word from nodes was read against the new start, and so changed nothing.

**Fix.** If a command was recorded after a plan of an earlier epoch that had its id, or its `baseline_of`, the loop corrects its baseline and its heirs', and the leader records that.
Giving no baseline until a gate is heard was rejected: it delays a cut, and the first gate heard may be one that has restarted.

**Test.** `TestALostCommandThatIsGivenAgainBeforeNodesReportGetsItsFirstBaseline`.

**Cost.** A start in an entry of format 5 may have `recalled`. The stale baseline stands until a gate reports. A router's saved starts alone do not correct it.
