# Adding a class wiped what the planner knew

**Found by** the check of the operator's tools. All figures are from simulated accelerators.

**How it showed.** After an unused class was added live, the offer fell from 26 kW to 0 and took 20 s to return. In a cut, all flexible work moved.

**Cause.** The memory is numbered by class and pool, and was dropped if either list differed at all.

**Fix.** It is taken over by name. It is still dropped if a class with traffic has gone, since that traffic may go on under another name and the rest would pass for the whole load.

**Test.** `TestAnEditOfTheClassesKeepsWhatStillHolds`.

**Cost.** None found.
