# A cut that started after a backup took the backup's floor

**Found by** a check of the operator's tools, on simulated accelerators.

**How it showed.** A cut was scheduled, and a backup made. Other load came on, the cut started, and that load went off. After `recover`, an idle site said `holding` with 8.0 kW.

**Cause.** Gates tell only a baseline's total. The leader took its floor from the memory in the backup.

**Fix.** A start that nodes tell from before a recovery is recorded with its makeup `lost`, as in [OV1](OV1-baseline-loses-its-makeup.md). Only what the present traffic explains then counts as cut.

**Test.** `TestNodesStartAScheduledCommandUnderARestoredLeaderAndARecoveryRecordsIt`, whose new assertion fails without the fix.

**Cost.** Such a cut can run deeper than asked.
