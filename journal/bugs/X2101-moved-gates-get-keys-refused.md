# X2101: gates that move while another is dead got keys refused until it was dropped

**Found by** the last check of a record against every promise.

**How it showed.** One of eight gates was dead. Four more crashed, and came back on other hosts with their disks. About 70% of new keys were refused, in four of four runs for about 890 s, until the dead gate was dropped.
By the code that takes four hours during a cut, which was not run. Retiring the dead gate ended it in under 150 s. With the four back at their old addresses, none was refused.

**Cause.** The first fix to [X1901](X1901-same-name-replacement-in-split.md) counted a moved gate as silent, since it might still run at its old address. With the dead gate those made a majority.

**Fix.** The move is [fenced](../fencing-rosters.md) once every router has it, or at once if the gate shows its last process's own diary. The same steps on real processes then refused none of 24 keys, 3 s after the move.

**Tests.** `TestKeysAreServedWithOneGateDownAndOneMovedWithItsDisk` (`core/attempt`) and `TestAChangeIsFencedThoughARouterIsSilent` (`control/feed`).

**Cost.** A copy of a whole file system looks like the diary itself, so a gate must not start from one while the original runs.
