# A follower with a full disk leaked a file a second

**Found by.** The commands check, as a lead.

**How it showed.** After a change of term, a follower that could not write held one more connection each second: 60 more in a minute of the test.

**Cause.** Raft waits for room to save a term. Each heartbeat of the new term waited too, inside its connection's handler, and the leader timed out and dialled again. Entries queued behind Raft's main loop in the same way.

**Fix.** While a term waits for the disk, the transport answers every message with an error. So later heartbeats do not queue up to write their terms either.

**Tests.** ledger `TestAFollowerThatCannotSaveATermHoldsNoMoreConnections`, which also shows that it catches up once there is room.

**A disk that hangs** with no error leaked in the same way: 52 connections in a minute. The transport now also refuses messages once a write has taken 10 s. The test is `TestAFollowerWhoseDiskHangsHoldsNoMoreConnections`.

**Cost.** None.
