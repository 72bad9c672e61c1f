# X3106: a router that was replaced under its host name spoke for one that still ran

**Found by** the second check of the fencing of rosters.

**How it showed.** In a split, 43 of 48 keys had two answers.

**Cause.** A router's id came from its host and path alone. [X3102](X3102-excuses-that-outlived-their-grounds.md) has the mistake that it shares.

**Fix.** The id also has a random part, which is kept in the directory.

**Test.** `TestARouterSpeaksOnlyForRunsThatItKnowsToHaveEnded`, since [runs](../runs-and-origins.md#routers) replaced that id.

**Cost.** A router that loses its disk counts as one that has vanished.
