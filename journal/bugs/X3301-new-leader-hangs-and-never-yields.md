# A new leader whose disk hung before its first entry never handed over

- **Found by:** the check of the fixes to slow disks and starting gates.
- **How it showed:** A leader's disk stalled, and its successor's hung just after the vote. With two of three controllers healthy again, every command got `no_leader` for the 47 s watched.
- **Cause:** Only a member that had committed its first entry would yield. Raft's heartbeats went on meanwhile, so nobody campaigned.
- **Fix:** A member yields once it is elected and in touch with a quorum, by the same rules as later.
- **Test:** `TestALeaderWhoseDiskHangsBeforeItsFirstEntryHandsOver`.
- **Cost:** None known.
