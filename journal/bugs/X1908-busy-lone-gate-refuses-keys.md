# X1908: replacing a busy lone gate refused every key for 140 s

**Found by** the check of the newest fixes to keys.

**How it showed.** A site's only enrolled gate had sealed 1,100 keys in 2 minutes. It was stopped, and its successor refused 36 of 36 new keys.

**Cause.** With no heir it leaves its keys' hashes in the roster, and past 1,000 it counted as retired.

**Fix.** The limit is 250,000, which is all that a gate is sure to remember.

**Tests.** `TestTheSuccessorOfABusyLoneGateServesNewKeys` and `TestTheSuccessorOfAVeryBusyLoneGateServesNewKeys` (`core/attempt`).

**Cost.** The roster carries 8 bytes for each such key, for a few minutes.
