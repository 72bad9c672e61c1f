# X809: a logged batch with `n` over 1 replayed prompts n times too short

**Found by** the check of the fixes to dialects and memory.

**How it showed.** By reading the code: two prompts of 100 tokens with `n: 2` became four requests of 50.

**Cause.** The log said only that the request was a batch, so the replay divided its prompt by all of its choices.

**Fix.** The column `prompts` has their number. It replaces `batch`, which no release wrote.

**Test.** `TestALoggedRequestReplaysAsTheWorkThatItWas`.

**Cost.** None.
