# `recover` could not show what a read-only copy held

**Found by** the check of RA7's fix.

**How it showed.** On a snapshot of a volume that was mounted read-only, it failed with `permissions test failed`.

**Cause.** Raft's store of snapshots writes a file as it opens.

**Fix.** If that fails and nothing is to be changed, the store is opened in a temporary directory, with a link to the real one.

**Test.** `TestRecoverShowsWhatAReadOnlyBackupHolds`, on a read-only mount of 0.6.0's files. It was seen to fail without the fix.

**Cost.** Such a run needs a temporary directory.
