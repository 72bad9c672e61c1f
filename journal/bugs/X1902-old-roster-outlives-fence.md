# X1902: a router with an old roster seals again once the gates' fence has lapsed (open)

**Found by** the check of the newest fixes to keys.

**How it showed.** A router was stopped while the site grew from 1 gate to 3. It started from its disk in a split, with the old gate. At 6 s it rightly refused keys, and at 186 s 48 of 48 got two answers. If that gate had lost its diary, they did at 6 s.

**Cause.** A registrar refuses an earlier roster only for 180 s after a router last named the later one, and forgets that one if its diary has a gap. The router then reaches most gates of its own roster.

**No fix was tried.** A fence that never lapses would refuse every key for good if the controllers lost their latest roster and no router had it either. So gates would first have to tell the leader of it, as routers do.
A router that has once been refused could also seal nothing until it has a new roster. That has the same need, and misses one that starts after the 180 s.

**Test.** `TestARouterWithAnOldRosterSealsNothingHoweverLongTheSplit` (`core/attempt`), expected to fail.
