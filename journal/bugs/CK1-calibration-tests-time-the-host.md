# The calibration tests failed on a busy host

**Found by** a run of CI on a fresh clone of 0.6.0.

**How it showed.** `TestSweepOfAnEngineThatOnlyEmbeds` measured a prompt's time 29% out, with 25% allowed.

**Cause.** Three tests fitted a profile from wall-clock times, on a clock eight times as fast, while other packages filled every core. They measured the host.

**Fix.** They run the same sweep of the same simulated engine, over HTTP, in virtual time. Their tolerances and workload are unchanged. `socket.WithDial` gives them connections in memory, since virtual time cannot pass while a socket is being read.

**Test.** All three passed 100 times in a row on four cores that other tests were filling.

**Cost.** None. Each takes 0.3 s.
