# A leader that the others could not dial kept the lead

**Found by** the check of 0.6.0's disks.

**How it showed.** The other two answered 15 of 15 commands with `no_leader`.

**Cause.** Raft needs only the leader's own connections. Followers pass changes on through theirs.

**Fix.** Each position names the members that it has not heard. A leader that is named for four seconds hands over to a fit follower that nobody names, and that reaches a quorum. With no such follower it stays, so the lead does not circulate.

**Test.** `TestALeaderThatCannotBeDialledHandsOverOnce`.

**Cost.** One election. Commands through the followers still fail for about 7 s first.
