# R5: a graceful stop cut an HTTP/2 answer on a slow path

**Found by** the stress check.

**How it showed.** A client that read 2.9 MB at 250 KB/s got 1.3 MB and no end, when its router had a SIGTERM.

**Cause.** An answer counted as ended once the kernel had it, and the router closed its sockets 3 s later. The client's next `WINDOW_UPDATE` met a closed socket, and the reset
dropped all that was unsent. A connection that had been told to go away was closed in the same way after a second's silence, with no signal at all.

**Fix.** A node closes a client's connection only once the client has acknowledged everything, or has taken nothing for the write timeout. A stopping router waits for that, within
`--drain-timeout`, and so does `ebbgate connect`. That also covers HTTP/1 in a container, whose network ends with its process.

**Test.** `TestAReplyThatHasEndedReachesAClientThatStillSends` (`base/node`).

**Cost.** A system call at each accept and close, and 0.1 s at a stop.
