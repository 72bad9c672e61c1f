# A crowd of handshakes could depose the leader

**Found by.** The reading of the journal.

**How it showed.** With 2,000 callers on each of three controllers, and all of them and the callers on two cores, there was an election in 4 of 8 crowds. An election costs time, and no recorded command.

**Cause.** A hub paces its handshakes by the cores that it is told it has. When others use those cores too, it always has one to run. Go then looks at its sockets only now and then, and takes a limited batch each time. With the second change below, a timer was up to 70 ms late, but an echo over loopback took up to 600 ms, where Raft allows 200.

**Tried.**

| Change | Elections |
|---|---|
| Sleep before an accept, when a yield is slow | 0 of 16, against 2 of 16 then. Not kept: a busy hub would accept two callers a second |
| Only half as many handshakes compute at once as there are cores | 4 of 8. The wrong guess was that heartbeats waited in the run queue |
| **That, and each place rests 1 ms after 4 ms of work** | 0 of 10, and 0 of 6 with two busy loops on the same cores |

**Tests.** e2e `TestACrowdDoesNotDeposeTheLeader`, feed `TestHandshakesComputeInTurnAndASilentCallerHoldsNoTurn`.

**Cost.** Handshakes get at most two fifths of a hub's cores, where its pace allows them about a third. The crowd of 6,000 took 4.6 to 8 s, against about 6.7. A join of ten thousand gates was not measured again.
