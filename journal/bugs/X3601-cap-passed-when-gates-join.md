# X3601: a key ran twice its cap when several gates joined at once

**Found by** the record of clients' requests under faults.

**How it showed.** A site grew from 2 gates to 8. Two or three of six keys that were capped at 4 then had 7 or 8 streams.

**Cause.** A key is counted at its two best-ranked gates. If both were new, they counted from 0 until the running requests renewed their places.

**Fix.** For 3 s after a gate joins, a place must also be granted by the two best gates that were there before.

**Test.** `TestACapHoldsWhenManyGatesJoinAtOnce`.

**Cost.** In those 3 s a capped key's request asks up to four gates, not two. A router that starts just then takes all gates for old.
