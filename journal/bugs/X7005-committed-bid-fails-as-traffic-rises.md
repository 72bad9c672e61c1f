# With a commitment, a bid did not last its hold as traffic rose

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** The bid was 15 kW. On that trace, which rose from 20 to 120 requests a second, the cut fell to 9.7 kW.

**Cause.** The hold was counted from the baseline of a fully ready site, and then capped at the commitment. A committed site has a lower baseline.

**Fix.** Whatever the hold takes from the firm cut of its start also comes off the commitment, and the hour is `under_commitment`.

**Test.** `TestACommittedBidAllowsForARiseInTraffic`.

**Cost.** Such hours bid less.
