# S7: a data race on every streamed request

**Found by** a lead of the stress check, on a race build. No effect was seen on the real binary.

**Cause.** The relay read a request's `Need` outside the router's lock, while other goroutines wrote the path's delays and the pools' contexts. CI never ran the race detector on real nodes,
and the router's own tests change neither while a request starts.

**Fix.** It is read under the lock.

**Test.** `.ci/race` runs three fault tests on a race build of every node, and fails on any report. It reports this race on 0.4.0, and no other since.

**Cost.** One more lock for each streamed request, and about a minute of CI.
