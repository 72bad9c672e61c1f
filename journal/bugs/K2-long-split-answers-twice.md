# K2: a split of over 15 minutes let each side answer a key

**Found by** the review of sealing. It was not run for that long on real processes.

**How it showed.** The leader drops the far side's gates, and each side then has a quorum by its own roster.

**Cause.** A router trusted its roster for ever.

**Fix.** After 20 s with no plan, a router seals only while it reaches most gates. A leader that hears under half of the gates drops the rest only if it has led them, and hears every router.

**Tests.** `TestTheLesserSideOfALongSplitStopsSealingBeforeItsGatesAreDropped` (`core/attempt`) and `TestALeaderDropsMostGatesOnlyIfNoRouterCanBeUsingThem` (`control/feed`).

**Cost.** The lesser side refuses callers' own keys. A site that has lost most gates for good, with a router or its leader, needs `ebbgate retire`.
