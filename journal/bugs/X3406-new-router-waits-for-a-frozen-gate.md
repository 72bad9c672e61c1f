# X3406 (open): a router that starts beside a frozen gate is slow with its first keys

- **Found by:** the check of a record against every promise, on simulated accelerators.
- **How it shows:** Three of six gates have lately restarted, and one is frozen. For 2 s after a router is ready, its keyed answers of two tokens take 1.1 to 3.2 s, where 0.2 is usual.
- **Cause, by reading:** The router has not yet marked that gate down, so each census waits its longest for it (`core/attempt/census.go`).
- **Not tried:** The router could stay unready until its first census has ended.
- **Test:** `TestARouterThatStartsBesideAFrozenGateDecidesOnKeysInTime` is expected to fail.
