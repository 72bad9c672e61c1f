# X9601: a new router's list of models omits a departed pool's context (open)

**Found by** the fix of [X9105](X9105-new-router-knows-no-departed-context.md), of which it is the rest.

**How it shows.** A pool's gates all stop, while a shorter pool of one of its classes serves on, as `small` does for `flex`. A router then starts, and a client asks it only for `/v1/models`.
It is told 0 for the pool that left. If home then falls silent, a fallback with a shorter context can end an answer with `length` too soon. One reply from home to a request for that pool's own class ends the risk.

**Cause.** That reply has one context for each pool, whatever the class.

**Tried.** To give the context there too passes this bug's test, and fails `TestAFallbackThatHasLostTheSamePoolRefusesNothing`. The change is to drop the loop in `vacatedContext`.
Two identical sites that have both given up `large` would then refuse each other's uncapped `flex` requests. No restart would end that, and a site with only the default pools always has both in its config.
A fix needs a context for each class in that header, and clients that choose by class.

**Test.** `TestANewRoutersListOfModelsGivesTheContextOfALongerPoolThatHasLeft` is expected to fail.
