# An area's report was final without a site that had gone back to 0.6.0

**Found by** a check of the operator's tools, on real processes.

**How it showed.** A call completed at two sites, and one went back to its copy. The other's report exited with 0, was final, and said that the first's part was never in force.

**Cause.** A site with no record of its part was missing only if it said that it might have lost that, which 0.6.0 never says.

**Fix.** The reply now says the opposite: that the site's ledger shows that its part was never in force. Any other site with no record is missing, unless the giver knows that it never took its part. The case now exits with 5, and names the site.
A call that was cancelled has no report, as before.

**Test.** `TestAReportMissesASiteThatLostItsPartByGoingBackTo060`, which was seen to fail without the fix.

**Cost.** A site that declines its part before the start is missing for as long as it runs 0.6.0. So is one that never got its part, in a report that is not the giver's.
A site of 0.6.0 whose copy has the start of its part still cannot say that it lost the rest. Nor can one that is given its part again, as the fix's tester showed: the report is final, with the lost time `incomplete`, as in X9408. The runbook saves such reports first.
