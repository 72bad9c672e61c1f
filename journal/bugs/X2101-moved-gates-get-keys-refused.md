# X2101: gates that move while another is dead get keys refused until it is dropped (open)

**Found by** the last check of a record against every promise.

**How it showed.** One of eight gates was dead. Four more crashed, and came back on other hosts with their disks. About 70% of new keys were refused, in four of four runs for about 890 s, until the dead gate was dropped.
By the code that takes four hours during a cut, which was not run. Retiring the dead gate ended it in under 150 s. With the four back at their old addresses, none was refused.

**Cause.** It is the cost of the fix to [X1901](X1901-same-name-replacement-in-split.md). `Roster.Divided` (`core/plan`) counts a gate whose move is doubted as silent, since it may still run at its old address.
With the dead gate those make a majority, so the doubt lasts until that gate is back, retired or dropped.

**Not fixed.** No fix was built. To the leader this looks the same as gates that were replaced under their names beyond a split, where ending the doubt gave 48 of 48 keys two answers.
One way is for a gate to show that it has its predecessor's disk, so that its move is not doubted. That needs a new report, and an answer to disks that are copied.

**Test.** `TestKeysAreServedWithOneGateDownAndOneMovedWithItsDisk` (`core/attempt`), which is expected to fail.
