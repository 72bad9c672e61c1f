# X10310: a router's saved roster cleared a decoder during a stall

- **Found by** the check of [LK1](LK1-aborted-fetch-writes-into-other-answers.md)'s fix, on vLLM 0.10.2.
- **How it showed.** A router was down while a worker joined. A fetch stalled, and the controller and the decoder's gate were killed. That router and a gate with a new directory then started. The gate was ready in 4 s, and another key got a wrong answer.
- **Cause.** A router trusted any roster that named the decoder's gate. With no worker in it, the fence ended after no fetch.
- **Fix.** If the config has workers in the pool, a router fences only by a roster that a plan from another node names.
- **Not built.** To compare the roster with the config's `gates` would miss enrolled workers. With a controller up, it would also keep decoders out for a listed worker that has never started.
- **Test.** `TestARouterWithOnlyASavedRosterClearsNoDecoderOfAPoolWithWorkers` was seen to fail without it.
- **Cost.** In such a pool, a decoder with no record waits for a controller if every router has restarted, and no node has a plan that names a router's roster.
- **Left,** by reading. A node that was cut off before the worker joined may hold a plan as old as the roster. And a config that has lost the pool's last worker looks like that of a site which never had one.
