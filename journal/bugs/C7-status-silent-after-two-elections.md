# Status was silent for 2.5 s after two elections

**Found by** the soak drill, and kept as an open fault in this journal.

**How it showed.** With no gate reporting, the leader was paused, and then its successor. Each new leader waited about a second for reports before it gave any status.

**Cause.** Status came only with a plan, and a plan must wait for the gates, or it would close those that have yet to report.

**Fix.** If no plan has been made for 1.5 s and no new gate has reported for 0.2 s, a new leader begins at once, but withholds its plans until the usual wait is over or every gate is heard. Status then tells of the outage.

The first try skipped the wait if the last leader had heard no gate either. It changed nothing: the gates had fallen silent only 0.8 s before that leader did. Sending the early plan was rejected, since it marks every instance as out.

**Test.** `TestANewLeaderThatHearsFewGatesKeepsNoOverdueStatusWaiting`. On real processes the longest silence fell from 2.5 s to 1.6.

**Cost.** Status may tell of dead gates for a moment, if they are only slow to find the new leader. The fix was at first only for a leader that heard no gate, and its test asked for the wait where three were heard. That case now asks for the opposite.

**What is left.** A slow disk and a paused leader leave status with no cut for 2.7 to 3 s. The only vote left waits for the slow disk, so there is no leader for 2.4 s. A stand-in answers after 1.4, but cannot record the command that has just been sent.
On real processes the same faults silenced status for 1.5 s. `TestStatusAnswersThroughASlowDiskAndAPausedLeader` (`lab/virtual`) requires an answer every 2 s, and expects the scorer's `no_status`.

**Why that has no fix.** With one of three paused, the slow disk is in every quorum. It must store its vote before there is a leader, and the command after that: two writes of 1.9 s in that test, where 2 s are allowed. The vote alone, with the 0.2 s that it takes to miss the leader, is already over. So is the command's write alone, with those 0.2 s, so a vote that cost nothing would not do either.
A vote that is not on the disk could be given twice. A stand-in that acted on a command before it was recorded would cut for one that may yet be refused. Both break a stronger promise than this one.

**Tried, and undone.** We had the scorer ask for the cut only once a command was acknowledged. But a command counts from its first try, and that would have excused a wait of any length beside a quorum.

## In the random fault schedules

Four of 1,000 had no status for 2.2 to 3.5 s. In each a leader was lost beside a slow disk, while some or all gates were out of touch, so no stand-in began.

The virtual drill had never told the loop of the last plan, so its new leaders waited where real ones do not. It now does, and `TestALeaderThatWaitedForASlowVoteAndHearsNobodyGivesStatusInTime` shows it.

The rest is real. A volunteer that hears no majority never plans, and one that misses over 5% of the gates waits 3 s for them. It could begin at once and withhold its plans, as a leader does.
That was not built: it would also start scheduled commands beside the gates, and only three faults at once call for it.
