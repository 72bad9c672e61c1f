# A new router was ready while no engine took work

- **Found by:** reading the code.
- **How it showed:** `/readyz` passed as soon as a gate was in the roster, while that gate still tested its engines and refused every request.
- **Cause:** Readiness asked only for a roster.
- **Fix:** It also waits until a plan has an instance in service, once and for at most 10 s. Failing whenever every engine is down would take all routers out of their balancer, and with them the clear error and the replays of finished answers.
- **Test:** `TestANewRouterIsReadyOnceAnEngineTakesWork`, and `TestANewRouterDoesNotWaitLongForEnginesThatAreDown`.
- **Cost:** A router that starts while every engine is down is ready 10 s later.
