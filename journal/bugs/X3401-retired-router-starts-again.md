# X3401: a retired router that started again sealed beyond a split

**Found by** the third check of the fencing of rosters, on real processes.

**How it showed.** A router crashed, and its rack, with two of three gates, was cut off. Three gates joined, and the router was retired. It then started again in its rack. From 150 s, 34 to 42 of 48 keys got two answers. If it was not retired, none did.

**Cause.** The retirement [fences](../fencing-rosters.md) the change, but no word of it crosses the split. The router's saved roster listed it, and most of those gates vouched for that roster.

**Fix and cost.** Those of [X3107](X3107-router-with-an-old-disk.md). The same steps then gave no second answer in 144 keys.

**Test.** `TestARetiredRouterThatStartsAgainSealsNothingBeyondASplit` (`core/attempt`).
