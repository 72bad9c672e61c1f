# An engine ran on for a client that had sent a stray line break and left

**Found by** the request-path check.

**How it showed.** An unstreamed or held-back answer still ran 40 s after its client had closed the connection.

**Cause.** net/http stops watching a connection at the first byte past the request, and a failed heartbeat ended nothing.

**Fix.** Each half second, a router asks the kernel about each client that it has sent no output, and cancels the request of one that has left.

**Test.** `TestAClientThatLeavesAfterAStrayLineBreakStopsItsEngine`.

**Cost.** Two system calls a second for each such request. It works only on Linux.
