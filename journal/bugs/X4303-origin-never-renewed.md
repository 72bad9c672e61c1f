# X4303: one reboot counted against a gate for good

**Found by** the second check of runs and origins, on real processes. It came with [origins](../runs-and-origins.md#gates).

**How it showed.** Two enrolled gates had once crashed with their hosts. Any later clean restart of the site refused every caller's key, as in [X3901](X3901-enrolled-site-restart-refuses-keys.md).

**Cause.** A member kept its origin, which its memory lacked ever after. That showed whenever the gate was young again.

**Fix.** Once a gate reports a memory that has had no gap for as long as a seal lasts, and that lacks its origin, the leader makes its present process the origin.

**Test.** `TestALossOfMemoryThatHasLapsedRefusesNoKey` (`core/attempt`).

**Cost.** One revision of the roster, 2 minutes after each loss. A gate's report has 17 bytes for each process in its memory, up to 32.
