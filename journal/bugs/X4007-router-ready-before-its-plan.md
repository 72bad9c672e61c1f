# X4007: a router was ready before its first plan, and then was not

- **Found by:** the check of the fixes to engines, by reading. It then showed in 2 of 3 restarts of a whole simulated site.
- **How it showed:** `/readyz` passed at 0.3 s, failed at 0.5 s, and passed again after 1 s.
- **Cause:** [The wait for a first engine](X3502-router-ready-before-any-engine.md) began only with a plan, but a router knows its gates sooner.
- **Fix:** It also waits for a plan, for at most 2 s. A later one does not start the wait again.
- **Test:** `TestANewRouterWaitsBrieflyForAPlanAndThenStaysReady`.
- **Cost:** A router that starts with no controller is ready after 2 s, not 0.15.
