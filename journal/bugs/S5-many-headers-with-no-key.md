# S5: unfinished requests with many headers take a router to its memory limit

**Found by** reading the journal of memory budgets, and running its load again.

**How it showed.** 5,000 connections with no key each sent 8,000 empty headers. In three runs a router of 512 MiB reached 525 to 534 MiB, with all nodes and the load on two cores.

**Cause.** The lobby stopped charging a connection once it had given it up, but left the close to a new goroutine. On a busy node that ran late, and the headers went on being parsed meanwhile.

**Fix.** Such a connection's next read closes it and fails. The peak is now 501 to 503 MiB in two runs, which is still far over the lobby's quarter. The rest appears to be garbage.

**Test.** `TestNoMoreIsReadFromAConnectionThatTheLobbyHasGivenUp`.

**Cost.** None.

**The CPU.** The parsing still starved the router: on three shared cores the same flood took 20.8 CPU seconds and 5.4 GB, and both of another key's requests failed.
Connections with no credential were made to take turns, 500 reads a second in all, once they had sent 20 KiB or a read of over 200 lines. That gave 4.2 s, 0.7 GB and no failure in 22.
The limit on bytes alone gave 12.5 s, and 3 failures in 12. The same connections with five headers take 0.7 s. `TestHugeHeadersWithNoCredentialTakeTurns` shows it.

The limit on bytes [dropped valid clients](X3201-header-pacing-drops-valid-clients.md), so turns now go by lines alone.

**Under TLS** the lines could not be seen, so nothing was paced. The listener now shakes hands itself, and counts HTTP/1's lines above TLS. On a router's HTTP/2, a block of over 400 lines, or a malformed one, awaits a turn.
400 connections each sent request after request of 8,000 lines, on two cores shared with the load. In 10 s the router took 18.5 CPU seconds and refused all 4 of another key's requests. It now takes 4.0, and serves all 29.
`TestHugeHeadersTakeTurnsUnderTLS` is now an ordinary test with real TLS, where it had fed random bytes to the connection beneath. The cost is one more goroutine for the length of each handshake.

**Limits.** A flood of handshakes starves a host in any case. The run above waits 3 s after the lobby closes a connection. If it dials again at once, the router takes 8.7 s, and all 30 of the other key's requests fail. A controller's HTTP/2 is not paced.
Honest headers of over 400 lines queue with a flood. Closing the heaviest connections first was tried earlier, and raised the peak of memory.

**Still open.** In `TestAClientIsServedBesideAFloodThatDialsAgainAtOnce` the flood turns the lobby over within a client's round trip, so the client's connection is the oldest, and is closed before it can show its key.
That test has a small lobby and virtual time, so it says nothing of the CPU. It and `TestHugeHeadersTakeTurnsOnAControllersHTTP2` are expected to fail.
