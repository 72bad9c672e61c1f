# X3406: a router that started beside a frozen gate was slow with its first keys

- **Found by:** the check of a record against every promise, on simulated accelerators.
- **How it showed:** Three of six gates had lately restarted, and one was frozen. For 2 s after a router was ready, its keyed answers of two tokens took 1.1 to 3.2 s, where 0.2 is usual.
- **Cause:** The router had not yet marked that gate down, so each census waited its longest for it.
- **Fix:** It is ready only once its first survey has ended, and it has pinged the gates that missed that. The survey asks 16 gates, so on a larger site the routine pings must still find the rest.
- **Test:** `TestARouterThatStartsBesideAFrozenGateDecidesOnKeysInTime` (`serve/router`), which took 1.3 s without the fix.
- **Cost:** A router is ready about 0.1 s later, and up to 2 s beside a silent gate.
