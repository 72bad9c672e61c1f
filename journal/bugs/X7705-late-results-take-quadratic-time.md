# X7705: late results after empty parts took quadratic time

**Found by** the second check of clients and connectors.

**How it showed.** 49,000 late tool results after 49,000 empty parts took 1.7 s of a router's CPU.

**Cause.** For each result, `dropIfEmpty` walked the same empty parts again.

**Fix.** A turn remembers how many of its parts are known to be empty.

**Test.** `TestLateResultsCostNoMoreAfterManyEmptyParts` (`dialect`), which failed without the fix. The square is too small to see at the sizes of the test of growth.

**Cost.** None.
