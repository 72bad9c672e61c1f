# T1 and X202: the shipped nginx.conf gave requests to a router that was stopping or hung

**Found by** the check of the operator's tools (stopping), and the check of clients and connectors (hung).

**How it showed.** While a router drained a long answer, some requests got its 503 beside an idle router. With a hung router, 7 to 14 of 210 requests waited for nginx's timeout of an hour.

**Cause.** nginx has no health checks, so each request mirrored one. But the request picked its router before its check did. Each time `fail_timeout` ran out, real requests went first.

**Fix.** The check now comes first, as an `auth_request`, and the request goes to the address that said yes.

Two other ways were rejected. Retrying a 503 needs `non_idempotent`, which also repeats a request that a router may have run, and does nothing for a hung one. Hashing the check and the request to one router
leaves a race at the end of each `fail_timeout`.

**Test.** `TestBehindNginx/a_hung_router_gets_no_request` (`e2e`). The stopping case takes the same path, and was checked on real processes: 0 of 225 requests failed.

**Cost.** Each request waits for one round trip, and opens its own connection to the router. Routers take turns, instead of by least connections. While one is hung, a request in each 2 s waits 0.5 s more.
