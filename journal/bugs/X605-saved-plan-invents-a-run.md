# A router's saved plan recorded a cut that never ran as `completed`

**Found by** the check of the fixes to the ledger.

**How it showed.** Every node was down for the whole of a scheduled cut. The router came back first. The cut was recorded as `completed`, with a start at which no process ran.

**Cause.** The router told of every start in its saved plan whose time had passed. A router that returned in mid-cut claimed the part before its return in the same way.

**Fix.** A command that fell due between the saving and the return counts as started at the return, and only if it still limits power. An earlier start that another node tells of still wins.

**Test.** `TestARouterTellsOnlyOfWhatItHasDelivered` in `control/feed`. The older test there expected the invented time, and now expects the late one.

**Cost.** A router that delivers a cut by its saved plan, and restarts again before a leader hears it, claims less than it did.
