# A vote's term could be saved without its candidate

**Found by** the commands check, from reading.

**How it showed.** It was not seen on a running site. Raft saves a vote in two writes. If the disk filled between them, the new term stood beside the candidate of an earlier one, and Raft would grant that candidate's request as a repeat, without comparing logs. A crash between them was already safe, by the floor.

**Cause.** Only the write of the term waited for room.

**Fix.** A vote is kept in memory, where neither half can fail. Only the term goes to the disk. That is enough, since a member that starts refuses every vote in the terms up to its floor, which includes its own.

**Test.** `TestAVoteIsKeptWholeThoughTheDiskFailsAfterItsTerm` in `control/ledger`.

**Cost.** None.
