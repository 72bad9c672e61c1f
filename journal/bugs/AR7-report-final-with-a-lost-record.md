# AR7: a report was final though a site had lost its record, and no call was out of reach

**Found by** the check of 0.6.0's commands.

**How it showed.** A site that had lost its ledger was said never to have had its part, and `report` exited with 0. A scheduled call for 5 MW on an area of 9 kW got no warning.

**Cause.** A site gave the same answer for a part that never started and for one that it did not know. Nothing compared a call with what its sites could cut.

**Fix.** A site says when it has no trace of its part. It is then `missing`, unless the giver knows that it never took one. A scheduled call is compared with the sites' offers with notice, when it is given and in its last 15 minutes.

**Tests.** `TestAReportMissesASiteThatLostItsRecord` and `TestAScheduledCallThatIsOutOfReachIsWarnedOf` in `cli`.

**Cost.** If a site never got its part, only the giver's report becomes final. The warning goes by present traffic, and does not allow for a later hour's commitment.
