# X10500: a fresh probe kept a new request at a dead home site

**Found by** the last check of 0.7.0, which took it for a regression. 0.6.0 has it too.

**How it showed.** An unstreamed answer ended, home's only router was killed, and a new request came 10 ms later. `connect` gave it a 503 in 2 ms, "no fallback that is up", though one was: 9 of 18 runs on separate processes, and 6 of 18 on 0.6.0. With no such answer before the kill, none of 16 failed.

**Cause.** The wait for that answer had the router probed, and calls share a probe's verdict for 150 ms. So `chooseSite` took home to be up, though it had just refused the call's own connection. A new request gets only one round, and ended there.

**Fix.** A request whose only round has ended with no router's answer goes to a fallback, whatever the probes say. `mayRunAt` still judges the fallback. None of 36 runs failed.

**Not taken.** To void a verdict at each failed try would change the probing of every client, and would leave a race with a probe that is under way.

**Test.** `TestANewRequestLeavesAHomeSiteThatDiedJustAfterAProbe` was seen to fail without the fix. It also keeps a pinned key, a caller's own key and a request that met a busy router at home.

**Cost.** None is known. Only a request that would have ended in an error takes the new way.
