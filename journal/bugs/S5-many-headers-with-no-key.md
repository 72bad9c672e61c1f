# S5: unfinished requests with many headers take a router to its memory limit

**Found by** reading the journal of memory budgets, and running its load again.

**How it showed.** 5,000 connections with no key each sent 8,000 empty headers. In three runs a router of 512 MiB reached 525 to 534 MiB, with all nodes and the load on two cores.

**Cause.** The lobby stopped charging a connection once it had given it up, but left the close to a new goroutine. On a busy node that ran late, and the headers went on being parsed meanwhile.

**Fix.** Such a connection's next read closes it and fails. The peak is now 501 to 503 MiB in two runs, which is still far over the lobby's quarter. The rest appears to be garbage.

**Test.** `TestNoMoreIsReadFromAConnectionThatTheLobbyHasGivenUp`.

**Cost.** None.

**Not fixed.** The parsing still takes the router's CPU for some seconds. Another key's requests then get 429s, and one that has only just connected may be closed unanswered.
Closing the heaviest connections first ended that in three runs of three, but the peak was 514 to 532 MiB, so it was left out.

Go 1.26 cannot limit the count of headers before it parses them, and under TLS the listener cannot see them. Pacing what waiting connections send was considered, and not built: a TLS record of 16 KiB must pass freely,
or honest requests with long prompts would queue with the flood, so it would cut the cost by a factor of three at most.
