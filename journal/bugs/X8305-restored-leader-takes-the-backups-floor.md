# Controllers that ran on a backup before `recover` counted other load as cut

**Found by** a check of the operator's tools, on simulated accelerators.

**How it showed.** As in [X7554](X7554-recovered-cut-takes-the-backups-floor.md), but the restored controllers were started first. An idle site said `holding` with 8.0 kW, before and after `recover`.

**Cause.** That fix went by the epoch, which only `recover` raises. The restored leader took the baseline's floor from the backup's memory, and saved it for its successor.

**Fix.** A start has its makeup `lost` if nodes have it from a plan that was made over 10 s after the end of the leader's memory, and before that leader began. That needs no sign of a restore, so it also covers one that nobody notices.

**Test.** `TestAStartFromAPlanThatTheLeadersMemoryNeverSawHasNoMakeup`, which was seen to fail without the fix.

**Cost.** Such a cut can run deeper than asked. Other load that came on within those 10 s is still missed.
