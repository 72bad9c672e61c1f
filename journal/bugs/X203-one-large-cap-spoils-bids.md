# X203: one request with a huge `max_tokens` made `ebbgate offer` fail on all the logs

**Found by** the check of clients and connectors.

**How it showed.** After one request with `max_tokens: 2147483647`, `offer` exited 1 on that row, for as long as the file was among the logs.

**Cause.** Routers accept and log counts up to 2^31, but logs were read with a trace's limit of ten million.

**Fix.** In a log, a cap over that limit reads as no cap, and other counts are held to it.

**Test.** `TestALoggedRequestReplaysAsTheWorkThatItWas` (`lab/traffic`).

**Cost.** None.
