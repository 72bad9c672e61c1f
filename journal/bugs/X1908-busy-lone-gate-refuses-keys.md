# X1908: replacing a busy lone gate refused every key for 140 s (open above 10,000 keys)

**Found by** the check of the newest fixes to keys.

**How it showed.** A site's only enrolled gate had sealed 1,100 keys in 2 minutes. It was stopped, and its successor refused 36 of 36 new keys.

**Cause.** With no heir it leaves its keys' hashes in the roster, and past 1,000 it counted as retired.

**Fix.** The limit is 10,000, or about 80 keys a second. Above that the bug remains: routers would have to keep the list that a resigned gate still gives.

**Tests.** `TestTheSuccessorOfABusyLoneGateServesNewKeys`, and `TestTheSuccessorOfAVeryBusyLoneGateServesNewKeys`, which is expected to fail (`core/attempt`).

**Cost.** The roster carries up to 80 kB for such a gate, for a few minutes.
