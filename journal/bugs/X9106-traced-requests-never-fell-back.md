# X9106: in front of a gateway, traced requests never fell back

**Found by** the check of clients and connectors. The fix of [X8201](X8201-gateways-users-shared-their-residency.md) made it.

**How it showed.** With home down, each request that Sentry had traced got a 503. Release 0.6.0 took them to the fallback.

**Cause.** Sentry puts the trace's id in a `baggage` header, so each request seemed to be from a user that home had never answered.

**Fix** (`resume/credential.go`). Sentry's members of that header no longer tell users apart, unless they name one. The others still do, since a gateway may choose a tenant by them.

**Test.** The case "only its trace differs" of `TestAPromptLeavesOnlyOnTheLastWordOnItsGatewaysChoice` was seen to fail without it.

**Cost.** None known.
