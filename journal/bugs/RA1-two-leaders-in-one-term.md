# A late vote gave one term two leaders

**Found by** the check of 0.6.0's disks.

**How it showed.** A command that got a 201 was gone, a key got two answers, and the ledgers differed for good. It took only a vote that came 0.3 s late, just after a heartbeat of the next term.

**Cause.** The library handles heartbeats off its main goroutine (its issue 695). The heartbeat raised the term while that goroutine still counted the old term's votes. In the same way, a heartbeat that waited for the disk could lower the term, and a deposed leader could append under its successor's term.

**Fix.** The library's handler is not used. The guard answers each heartbeat itself, and Raft reads the latest on its main goroutine. [raft-contracts](../raft-contracts.md) has the options.
Reading the library showed two more ways to apply a wrong entry. A follower committed up to its own last entry, though an append vouches only for entries up to its own last; the guard now caps the commit index. A deposed leader's goroutines could send one more append, made from a log that had since changed; the guard now checks the term before the first try too.
Ledgers that already differ are [found at the upgrade](../ledgers-that-differ.md).

**Test.** `TestALateVoteWinsNoLaterTerm`, `TestAHeartbeatThatWaitsForTheDiskLowersNoTerm`, `TestAnAppendCommitsNothingBeyondItsOwnEntries` and `TestFaultsInSingleMessagesAndWrites`. The deposed leader's append comes from reading, and has no test of its own.

**Cost.** None known. Raft's messages are unchanged.
