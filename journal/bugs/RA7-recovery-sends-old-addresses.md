# A recovery sent routers the gates' old addresses

**Found by** the check of 0.6.0's tools for operators.

**How it showed.** A site that had served through the outage refused every request for a second.

**Cause.** A gate must hold its name for 0.6 s before it moves to another address, and that applied to the backup's roster too.

**Fix.** The change that opens an epoch takes each gate at the address that it declares. That alone failed in one run of two, so the change also waits until each recorded gate has been heard, for up to 3 s.

**Test.** `TestARecoveredRosterOpensWithTheAddressesThatGatesHaveNow`.

**Cost.** If a gate is gone, the first plan after a recovery comes up to 3 s later. Of two live gates with one name, a recovery may pick the one that is heard first.
