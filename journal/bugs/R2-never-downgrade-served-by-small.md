# A `never_downgrade` key was served by the small model

**Found by** the request-path check.

**How it showed.** With the controller down, one of three large machines was moved to the small pool and its gate restarted.
40 to 101 of about 290 `flex` requests of a `never_downgrade` key then came from the small model.

**Cause.** The router chose an instance by its roster, which was out of date. The proposal named a model only for an answer that had begun.
For a new one the gate checked only that the class allows its pool. A class that an alias binds to one model of its pool had the same hole.

**Fix.** Every proposal names the pool and model that the router chose, and the gate refuses any other. So whatever rule the router chose by still holds.
The revision is left free for a new answer, or weights could not be upgraded while the controllers are down.

**Test.** `TestAProposalSuitsOnlyTheModelThatTheRouterChose`.

**Cost.** A machine that changes its pool or model gets no work until routers have the new roster, which takes a controller. A proposal is longer by those names.
