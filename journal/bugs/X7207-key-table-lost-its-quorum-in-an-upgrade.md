# The key table lost its quorum in an upgrade from 0.6.0

**Found by** `TestASiteRollsFromRelease060UnderLoadInACut`, with simulated accelerators.

**How it showed.** Eight callers' keys got a 503, between the second controller's stop and the third's start.

**Cause.** The table's directory is named by the ledger's generation, which a controller knew only once it had joined the ledger. With a new entry format, none joins until all are upgraded.

**Fix.** A member takes its own generation for the site's once it has heard a leader or every member, and none has another. The table's format has not changed, so it then joins at once.

**Test.** `TestAMemberThatWaitsForOthersToUpgradeKnowsItsGeneration`.

**Cost.** The upgrade gained a step after this test had failed: each controller must rejoin the key table before the next stops. The changelog first said not to wait, and the test gave a fixed second. It now waits for that join, for at most 10 s.
