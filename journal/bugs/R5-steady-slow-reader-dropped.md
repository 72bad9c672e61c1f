# R5: a client that read at 15 times the stated minimum was dropped

**Found by** the stress check.

**How it showed.** A reply of 17 MB that was read at 4 to 32 KiB/s was cut after 30 s, at about 4 MB. The docs ask for only 64 KiB in each 30 s.

**Cause.** The router timed one write, and two buffers hide a reader's progress from it. Linux wakes a writer only when a third of its 4 MB is free. And the client's kernel
reopens a full window in steps. Measured on loopback, a step was 126 KiB for a new socket, and 448 to 512 KiB for one whose buffer had grown under fast reading.

**Fix.** Clients' sockets have `TCP_NOTSENT_LOWAT` of 64 KiB, which removes the first. Nothing on our side can remove the second, so a client may now take nothing for 5 minutes:
512 KiB at the stated rate is four. The option alone would have passed the case that was reported, and still dropped readers under 4 to 17 KiB/s.

**Test.** `TestAWriterMovesOnWithinWhatTheSlowestClientReadsInItsTimeout` (`base/node`), on a real socket.

**Cost.** A client that has stopped reading a large reply holds its key's memory and place, and a stopping router, for 5 minutes instead of 30 s.
