# A client that had stood still left a sound connection

**Found by** a test of `resume` that failed in CI on a very busy host, and once in about 2,500 more runs.

**How it showed.** An unstreamed request that was quiet for 8 s was sent a second time.

**Cause.** The kernel begins to probe a connection at the first look that finds it quiet. If that look came after 6 s, the same look took the connection for lost, since no probe had been answered yet.
A stall that is put in on purpose shows this every time. The two chance failures left no cause, so it is not certain that they were this. The test now prints it.

**Fix.** A connection counts as lost only once it has been probed for over 2 s.

**Test.** `TestAnUnstreamedRequestLeavesItsConnectionOnlyIfThatIsLost/stalled`.

**Cost.** After such a stall, a lost connection is left up to 2 s later.
