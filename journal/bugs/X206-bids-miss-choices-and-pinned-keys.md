# X206 and X207: bids were too high with `n`, or with a `never_downgrade` key

**Found by** the check of clients and connectors, which called each bid on the site whose log it came from.

**How it showed.** With `n: 8` a bid of 8 kW delivered 4.0 to 4.6. With flexible requests from a `never_downgrade` key, 6 kW delivered 1.7 to 2.3.

**Cause.** The log had neither fact. The replay ran one choice of the eight, and moved the pinned requests to the small pool.

**Fix.** The log has `choices`, `prompts` and `never_downgrade`. A replay runs each choice as a request, and keeps a pinned request in its class's first pool.

**Test.** `TestALoggedRequestReplaysAsTheWorkThatItWas` (`lab/traffic`).

**Cost.** Six bytes a row. Rows that earlier releases wrote still lack the facts. The replay may spread one request's choices over instances, which a real site cannot.
