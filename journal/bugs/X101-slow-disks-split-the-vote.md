# Two controllers with very slow disks kept splitting the vote

**Found by** a rare failure of `TestSlowDisksStillElectALeader`.

**How it showed.** With writes of 2.5 s on both survivors, there was no leader for a minute in 17 of 1,008 runs.

**Cause.** A member held back only once it was asked for its vote. That request follows the candidate's write of its term, and the other often began to campaign in that time.

**Fix.** It holds back from when it grants a pre-vote, [if that led to a term](X3001-losers-hold-back-the-winner.md).

**Tests.** That test, which then passed 1,082 of 1,082 runs, and `TestAMemberDoesNotCampaignWhileAnotherWritesItsTerm`.

**Cost.** If the candidate's disk hangs, the next waits four times a write. With quick disks that is a few milliseconds.
