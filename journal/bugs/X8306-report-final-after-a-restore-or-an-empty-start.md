# An area's report was final though a restore or an empty start had lost a site's record

**Found by** a check of the operator's tools.

**How it showed.** Five intervals that were `met` became one, with nobody `missing`, if the restored controllers ran before `recover`. After an empty start in the hold, the final report said that the site had no part in force for 34 s.

**Cause.** Only `recover` noted the time that a copy lacked ([X7653](X7653-report-final-after-a-recovery.md)). By then the restored leader had let the part run out, so that time began after the call.

**Fix.** The entry that marks a ledger as restored notes that time too, from the last sample or change, and not from commands' own ends. A site is also missing if its part was recorded in an epoch that began after the call did.

**Test.** `TestAReportMissesASiteThatRanOnAnOldCopyBeforeItsRecovery` and `TestAReportMissesASiteThatStartedEmptyInTheHold`. Each was seen to fail without its fix.

**Cost.** A site that is first set up during a call is missing from its report. [A restore that no node notices](X9408-report-final-after-an-unnoticed-restore.md) is not covered until `recover`.
