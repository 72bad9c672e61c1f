# X7702: hashed ids of media took a gate past its memory

**Found by** the second check of clients and connectors.

**How it showed.** Requests of 30 KiB, zipped, whose one part repeated `"uuid":0`, took a gate of 512 MiB to 604.

**Cause.** The gate made each value a hash of 34 bytes, after the body had been charged. It also copied the text at each of four levels.

**Fix.** A part keeps only its last `uuid`, as an engine's decoder would, so the limit on items bounds the growth to 3.3 MB. The messages are written to one buffer, and the request keeps one copy.

**Test.** `TestARequestsMemoryAndTimeGrowNoFasterThanItsSize` (`dialect`) missed it, because it left out the gate's scoping and never repeated a member. It now does both, bounds the engine's body too, and failed without the fix.

**Cost.** None.
