# X4808: a large `count_tokens` still failed on a dead idle connection

**Found by** the check of the fix to [X4504](X4504-count-fails-on-a-dead-idle-connection.md), on real processes.

**How it showed.** `connect` had one address, behind a proxy that resets forgotten connections. 9 of 10 counts of 500 KB got a 503. Now none does.

**Cause.** That fix left the resend to net/http, which sends nothing again after a write that fails part-way.

**Fix.** `resume` itself sends a read again whenever a reused connection gives no response. It does so for as many connections as it can have idle, or 8 times under HTTP/2, where a try need not use one up.

**Tests.** `TestALargeCountOutlivesManyDeadIdleConnections`, and `TestACountThatHTTP2AlwaysResetsIsSentFewTimes` for the bound.

**Cost.** A count whose stream is reset under HTTP/2 is sent up to 8 more times to that router.
