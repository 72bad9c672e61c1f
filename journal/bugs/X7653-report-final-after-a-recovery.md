# X7653: a report was final though a recovery had lost a site's record

**Found by** the check of the tools for operators.

**How it showed.** A site ran its part, and was recovered from a backup in which that was scheduled. The final report said that its part was never in force. A backup from within the hold lost the later samples as silently.

**Cause.** Only a site with no trace of its part counted as missing.

**Fix.** A part that was due and never started may have run, so its site is missing. `recover` also records the time that its copy lacks. A site is missing if that overlaps the hold, though what is left of its record still counts.

**Tests.** `TestAReportMissesASiteThatWasRecoveredFromBeforeItsPartsEnd` in `cli`, and `TestEachSiteSettlesWhatWasAcknowledged` in `control/api`. Each was seen to fail without the fix.

**Cost.** Format 7 gains `recovers` and `recoveries`. Such a report never becomes final. Nor does one whose site had no controller for its whole scheduled part.
