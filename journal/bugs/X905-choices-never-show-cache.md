# X905: requests with several choices were refused beside a working cache

**Found by** the check of the fixes to admission and status. T2's fix caused it. The engines were simulated.

**How it showed.** A nearly idle site refused 8 of 8 requests with `n: 8` and 2,000 tokens of prompt, after it had served ten from its cache.

**Cause.** Each choice's prompt is booked until the cache has been seen to hit. Only a prefix shared between requests could show that.

**Fix.** The gate notes when every choice has had a token. If that took under half the time of reading all copies, the cache works (`core/admit/choices.go`). All 8 are now served, and an engine with no cache still refuses T2's request.

**Tests.** `TestChoicesThatAllBeginSoonShowThatTheCacheWorks` (`core/admit`) and `TestChoicesHaveBegunOnceEachHasAToken` (`serve/chat`).

**Cost.** One more check each time that a gate passes tokens on.

**What is left.** An engine must admit one such request first. Two choices cannot show it, since one copy is already half of the reading.
