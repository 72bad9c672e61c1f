# X1904: a leader with an old roster excused the live gates that it never knew

**Found by** the check of the newest fixes to keys.

**How it showed.** A follower was down while the site grew from 1 gate to 3. The new gates and a router were cut off, every controller restarted, and that follower led. 24 of 24 keys got two answers.

**Cause.** Routers told the leader of those gates only as changes, so they counted as having left and handed over.

**Fix.** Routers send their declarations, and the leader lists them again, as silent members.

Past 512 instances a report names the gates without their instances, which they declare again.

**Tests.** `TestGatesThatOnlyALostRosterHadAreMembersAgain` and `TestEveryGateOfALargeLostRosterIsAMemberAgain` (`control/feed`).
