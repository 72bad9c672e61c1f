# Status was healthy while routers reached no gate

**Found by.** The check of the operator's tools.

**How it showed.** With a wrong `--advertise`, 72 of 72 requests got 503, and status was `healthy` with two gates to spare.

**Cause.** Health went only by who reports to the controllers.

**Fix.** Each router names the gates that stay down for it for 2.5 s while the plan has them at work. The wait keeps a gate that has just died or returned off the list. Status warns by name. A gate that no live router reaches is `unreachable` and not spare, and a router that reaches none is not spare. If none reaches any, that is an outage.

**Tests.** api `TestAGateThatNoRouterReachesIsOutOfService`, reach `TestOnlyAGateThatStaysAtWorkIsUnreached`.

**Cost.** A router names at most 256 gates. Past that, short of all, status is `degraded` but counts the unnamed as spare.
