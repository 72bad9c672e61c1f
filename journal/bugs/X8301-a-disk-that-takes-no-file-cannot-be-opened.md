# A controller's directory could not be opened on a disk that took no new file

**Found by** the checks of RA7's fix and of the operator's tools.

**How it showed.** `recover` could not show what a read-only copy held. A controller whose disk was read-only, or out of inodes, exited with `permissions test failed`, and after a restart of all, the others waited for it.

**Cause.** Raft's store of snapshots writes a file as it opens.

**Fix.** That store is now opened only to write a snapshot, and Ebbgate reads its format itself. Opening it in a temporary directory, with a link to the real one, served `recover`, but a controller may have no such directory.

**Test.** `TestRecoverShowsWhatAReadOnlyBackupHolds`, on a read-only mount of 0.6.0's files, and `TestAMemberWhoseDiskTakesNoNewFileStillStartsAndAnswers`. Each was seen to fail without the fix.

**Cost.** None.
