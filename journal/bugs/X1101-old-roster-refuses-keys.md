# X1101: a leader with an old roster got every caller's key refused for 3 minutes

**Found by** the check of the core.

**How it showed.** A controller that had missed a gate's departure, or was restored from a backup, came to lead. 80 of 80 new keys got a 503 for 180 s.

**Cause.** Rosters are not in the ledger. The leader took the one on its disk, routers followed, and gates gave no vote to so old a revision.

**Fix.** A router whose roster goes back tells the leader how the later one differed. The leader drops the gates that had left, lists the lost changes, and takes a higher revision.
Letting gates accept a new leader's roster would have been shorter, but registrars would then change with nothing to say so, and a key could get two answers.
If every router has restarted too, with no `--data-dir`, nobody has the later roster and the refusal stays.

**Tests.** `TestALeaderThatStartsFromAnOldRosterRegainsWhatRoutersHad` (`control/feed`).

**Cost.** Keys are refused for up to a second meanwhile.
