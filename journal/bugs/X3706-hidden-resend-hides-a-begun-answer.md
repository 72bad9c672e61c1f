# X3706: `connect` reported a refusal for an answer that had begun

**Found by** the third check of clients and connectors.

**How it showed.** Behind HAProxy, an unstreamed request had run for 2 s when both routers restarted. The client at once got HAProxy's 503, which says that no work has started.

**Cause.** When a reused HTTP/1 connection breaks, net/http sends a keyed request again by itself. Only the second response was judged, and that request was not marked as a repeat.

**Fix.** The request's body cannot be rewound once it has been written. The call sees the break, and at once sends a marked repeat to the same router.
Leaving the body with no way to rewind was rejected. Each dead connection in the pool would then cost a round and its pause, and HTTP/2 could not move a request that was never begun.

**Test.** `TestARefusalAfterAReusedConnectionBreaksIsNotTheOutcome`.

**Cost.** A request that meets a dead idle connection counts as perhaps begun. If the site is then full, it waits for room instead of getting the 429.
