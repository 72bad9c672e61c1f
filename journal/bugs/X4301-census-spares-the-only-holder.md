# X4301: a census did without the only controller that had a seal

**Found by** the second check of runs and origins, on real processes.

**How it showed.** Two gates and three controllers. Keys were sealed while one gate and one controller were stopped. The host of the other gate and a second controller lost power, and the third controller stopped. 24 of 24 keys got a second answer.

**Cause.** A census does not wait for every controller, since a gate has each of their seals too. With that gate's memory lost, keys were refused only if most controllers were young. One young and one unheard can be all the holders.

**Fix.** While a gate of a site that has lately had two may have lost seals, a controller counts as a holder only if it is not young and has been heard: by its vote, by a list without the key, or through a clearance. Keys are refused unless enough count to meet every majority.

**Test.** `TestACensusNeedsTheControllersThatAloneMayHaveASeal` (`core/attempt`). The histories have a new kind, which wipes and cuts off controllers. Without the fix, 2 of 1,000 of those fail.

**Cost.** For 2 minutes after such a loss, callers' keys need more of the controllers.
