# An acknowledged cut never started, and there was no status

**Found by** the check of the core under faults.

**How it showed.** The disks slowed down as a cut was called. It got its 201, but no node heard of it, and all three controllers refused status.

**Cause.** The leader lost the lead as the entry committed, so it sent no plan, but it acknowledged the cut all the same. No leader followed. And a controller could stand in only if its record was exactly that of the nodes' plan, so one that had the new cut could not.

**Fix.** A change is acknowledged only once a plan with it has been sent. Until then its outcome is unknown, and the retry is answered by whoever plans next.
The state counts operators' changes, and a plan's digest carries the count. A volunteer stands in if its record has at least those. A list of earlier digests was rejected: a cordon and an uncordon bring an old digest back, so a record that lacked the uncordon would pass for a newer one.

**Test.** `TestACutIsAcknowledgedOnlyOnceAPlanHasGoneOut` in `control/api`, and `TestAVolunteerWhoseRecordIsAheadOfThePlanStandsIn` in `core/loop`.

**Cost.** A change that meets a change of leader is acknowledged after the election, and not before.
