# Failed snapshots kept a disk full

**Found by** the check of 0.6.0's disks.

**How it showed.** After room for four copies was freed, none was left, and the controller had not caught up.

**Cause.** The library's `Cancel` returns before its removal if the flush fails, and nothing removed what a crash left.

**Fix.** A snapshot that fails is removed, and a start removes all but the current one. One that the log's file may name stays until that file is next written.

**Test.** `TestFailedSnapshotsAreRemoved`.

**Cost.** None.
