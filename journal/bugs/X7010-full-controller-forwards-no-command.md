# A controller with a full disk passed no command on

**Found by** a second check of 0.6.0's operator's tools.

**How it showed.** After its disk filled and another took over, it answered 6 of 6 commands with `no_leader`.

**Cause.** It could not save the new term, so Raft named no leader. Only a member whose disk hung asked the others who led.

**Fix.** So does one that knows of no leader, and whose last write failed.

**Test.** `TestAMemberThatCannotSaveANewTermStillKnowsWhoLeads`.

**Cost.** None.
