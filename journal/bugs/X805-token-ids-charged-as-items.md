# X805: small bursts of embeddings by token ids got 429s

**Found by** the check of the fixes to dialects and memory.

**How it showed.** Of 40 requests of 700 KB, sent 8 at once to a router of 512 MiB, 7 to 14 were refused for memory.

**Cause.** The fix of S5 charged 512 bytes for each comma while a body was parsed, so 51 MB for each of these. Commas in text were charged too.

**Fix.** Past 10,000 commas and brackets the items are really counted, by the rule of the limit on lists.

**Test.** `TestOnlyTrueItemsAreCharged`.

**Cost.** Such a body is outlined twice.
