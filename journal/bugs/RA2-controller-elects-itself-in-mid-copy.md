# On a site that grew from one controller, that one led in mid-copy

**Found by** the check of 0.6.0's disks.

**How it showed.** The first controller lost its disk, and its copy paused for a second. Once it led, 2 of 150 acknowledged commands got a 404.

**Cause.** Raft took the last members that it had copied, itself alone, for the present ones. It won without sending a message, so the floor never came into play, and it applied two entries of its own in place of the real ones.

**Fix.** Members never change within a generation. So every entry and snapshot that Raft reads, from the disk or the network, names the present ones. Barring campaigns would have left a member that refuses votes to controllers it has not yet read of.

**Test.** `TestAMemberThatWasOnceAloneDoesNotLeadInMidCopy`.

**Cost.** A copied ledger no longer shows who its earlier members were.
