# A leader whose disk hung never handed over if a follower's disk was a little slow

**Found by** the check of the last fixes to the ledger.

**How it showed.** Of three controllers, one follower's syncs took 0.12 s, and the leader's disk hung. No command was taken in 60 s, and status still counted a spare controller.

**Cause.** The leader wanted a quorum of followers to show a write within 0.2 s, however long its own had lasted. Its heartbeats went on, so nobody campaigned.

**Fix.** It times the quorum's write, waiting up to 10 s for it, and also hands over once a write of its own that is still in progress has lasted four times as long. That is what a handover costs, so disks that are all slow do not pass the lead round. With writes drawn from 0.25 to 0.75 s, or from 0.5 to 1.5 s, the leader never changed in 480 commands on fake time. Of followers with equal logs it now picks the quickest.

Stepping down after a fixed 10 s was not tried: it would cost a site whose followers are no better its status too.

**Tests.** `TestALeaderWhoseDiskHangsHandsOverToSlowDisks`, and `TestALeaderStaysIfAnElectionWouldTakeLongerThanItsWrite` for the other side.

**Cost.** The command waits for about 9 of the slow follower's writes, or 12 to 18 if both are slow. On real processes:

| Followers' syncs | Command taken after |
|---|---|
| Both quick | 0.8 s |
| One at 0.12 s | 2.1 s |
| Both at 0.12 s | 3.2 s |
| Both at 0.5 s | 11.4 s |
| One at 1 s | 17.8 s |
