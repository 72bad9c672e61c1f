# Callers' keys are refused after most controllers' hosts restart together (open)

**Found by** reading [KY6's fix](KY6-rollback-of-the-table-went-unnoticed.md) against the promise that the table serves at once after all controllers restart.

**How it shows.** All controllers stop together, and most lose their host's memory, as in a loss of power or when their pods are replaced. Callers' keys are refused for 2 minutes, and running answers wait as long for their ends. So they do when a lone controller is upgraded from 0.6.0, which kept no bookmark.

**Cause.** Nothing then shows that the disks were not rolled back.

**What was fixed.** At first any silence had this cost, also a partition in which the controllers merely restarted. `TestKeysAreServedAtOnceAfterSilentControllersRestart` failed before the bookmark.

**Why the rest stays.** Take two histories. In one the hosts lose power. In the other they are cut off from one router, answer keys for another, which then dies, and are restored from a snapshot of their disks. Every surviving node and disk is the same in both, so a table that serves in the first gives a second answer in the second.

Gates cannot tell them apart either: in the second history, let the gate that ran those keys have joined after the snapshot, and have died too. Nor can the refusal be shorter, since the last of those answers may have come just before the restore, and must stand for 120 s.

**Tried.** With a router's word counting again though most bookmarks are lost (`hearWitness` without `MostIntact`), this bug's test passes. But a key that has had its answer is then taken as new in 7 of keygroup's stories of a rollback. A second answer is worse than a refusal.

**Test.** `TestKeysAreServedAtOnceAfterEveryControllersHostHasRebooted` is expected to fail.
