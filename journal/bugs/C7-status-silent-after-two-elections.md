# Status was silent for 2.5 s after two elections

**Found by** the soak drill, and kept as an open fault in this journal.

**How it showed.** With no gate reporting, the leader was paused, and then its successor. Each new leader waited about a second for reports before it gave any status.

**Cause.** Status came only with a plan, and a plan must wait for the gates, or it would close those that have yet to report.

**Fix.** If no plan has been made for 1.5 s and no new gate has reported for 0.2 s, a new leader begins at once, but withholds its plans until the usual wait is over or every gate is heard. Status then tells of the outage.

The first try skipped the wait if the last leader had heard no gate either. It changed nothing: the gates had fallen silent only 0.8 s before that leader did. Sending the early plan was rejected, since it marks every instance as out.

**Test.** `TestANewLeaderThatHearsFewGatesKeepsNoOverdueStatusWaiting`. On real processes the longest silence fell from 2.5 s to 1.6.

**Cost.** Status may tell of dead gates for a moment, if they are only slow to find the new leader. The fix was at first only for a leader that heard no gate, and its test asked for the wait where three were heard. That case now asks for the opposite.

**Still open.** If a leader's disk turns slow, and a leader is paused 1.1 s later as a command comes, status is silent for 2.7 to 3 s, on six seeds of six. That came from fault schedule 1040679, and was not traced.
`TestStatusAnswersThroughASlowDiskAndAPausedLeader` (`lab/virtual`) is expected to fail.
