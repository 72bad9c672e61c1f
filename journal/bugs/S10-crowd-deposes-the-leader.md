# A crowd of handshakes can depose the leader (open)

**Found by.** The reading of the journal.

**How it shows.** With 2,000 callers on each of three controllers, and all of them and the callers on two cores, there was an election in 2 of 16 crowds. In `bench/controller` with 1,000 simulated gates on three cores, plans grew 4.3 and 5.3 s old. An election costs time, and no recorded command.

**Cause.** A hub paces its handshakes by the cores that it is told it has. When others use those cores too, Raft's heartbeats probably wait behind the handshakes, as an earlier trace showed.

**Tried.** Before each accept, the hub yielded and timed how long it took to run again. If that was over 2 ms it slept for twice as long, up to five times. That gave no election in 16 crowds, which so few runs cannot tell from 2 in 16. It was not kept: a busy hub would accept as few as two callers a second, and a failed follower's gates have half a second to move. That cost was not measured.

**Tests.** e2e `TestACrowdDoesNotDeposeTheLeader` logs whether it shows.
