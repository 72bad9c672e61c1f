# X1902: a router with an old roster sealed again once the gates' fence had lapsed

**Found by** the check of the newest fixes to keys.

**How it showed.** A router was stopped while the site grew from 1 gate to 3. It started from its disk in a split, with the old gate. At 6 s it rightly refused keys, and at 186 s 48 of 48 got two answers. If that gate had lost its diary, they did at 6 s.

**Cause.** A registrar refused an earlier roster only for 180 s, and forgot the later one if its diary had a gap. A router with no plan asked only that most gates be in reach.

**Fix.** The fence never lapses, and outlasts a gap. With no leader, most gates must [say that the roster is the latest](../fencing-rosters.md), and one that may have forgotten does not.
Gates tell a leader that has lost a later roster, so that the fence cannot shut out the whole site.

**Tests.** `TestARouterThatWasDownAsGatesJoinedSealsNothingBeyondASplit` and `TestARouterWithAnOldRosterSealsNothingHoweverLongTheSplit` (`core/attempt`). `TestAfterAGapARegistrarStillRefusesAnOldRosterAndVouchesForNone` (`serve/registrar`).

**Cost.** If half of the gates reboot while no controller leads, callers' own keys are refused until one does.
