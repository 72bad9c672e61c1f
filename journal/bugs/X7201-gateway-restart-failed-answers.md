# A gateway's restart failed every answer through `connect`

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** Traefik was killed and started again. All 34 running answers failed within 2 s, some with a bare 404.

**Cause.** Traefik listens before it has its routes. `resume` took any status under 429 for the outcome.

**Fix.** For a request that may have started, an error with no `error` member is a miss like a proxy's 502.

**Test.** `TestAGatewayThatHasNoRoutesYetEndsOnlyANewRequest`.

**Cost.** A gateway's lasting plain-text 4xx for such a request is reported after 30 s, as `answer_failed`.
