# X5101, X5102: a regained roster refused keys after a retirement

**Found by** the check of the fix to [X4753](X4753-own-revisions-hid-a-lost-roster.md), on real processes. X5101 came with that fix.

**How it showed.** A gate was retired and stopped. Then a gate returned with a dead leader's last roster (X5101), or the controllers were recovered from a backup (X5102). Routers refused nearly every key for 140 s.

**Cause.** A leader that regains a roster numbers every change anew, so routers took the retirement for a new one, and their lists from that gate for too old.
And a leader took the joins in the roster that it had inherited for its own, so the retired gate stayed a member.

**Fix.** A change keeps its first revision, and a router the time at which it first saw the gate leave. The change must still be fenced anew. Only a leader's own joins outlast the lost roster's word.

**Tests.** `TestARecoveryCostsNoKeyThoughRetiredGatesHaveStopped` (`core/attempt`) and `TestAGateThatALaterLeaderRetiredDoesNotComeBackWithABackup` (`control/feed`).

**Cost.** One more field in a roster's changes.

**Lead, from reading.** If a router brings a lost roster that still has the retired gate, that is a member again until it is retired anew, and its list is then too old.
