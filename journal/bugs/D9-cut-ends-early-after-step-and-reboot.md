# A cut ended early if the controllers' clocks stepped and their hosts rebooted

**Found by** the project's own journal.

**How it showed.** With all controllers killed in a one-hour cut, their clocks put 3 hours ahead and their records of the time removed, they came back and marked the cut `completed`.

**Cause.** The site's time was kept against each host's uptime, which a reboot voids. That left only the wall clocks.

**Fix.** Each plan carries the site's time, and a gate that lacks plans reports that with the plan's age. Before its first plan, a controller with no record of its own takes the gates' median, if that is over 5 s from its time. In the same trial the cut then stays active, and status names the wrong clock.
Routers that lived through it count as gates do; at first they did not, though the argument below holds only if no node at all is left.
It is still open if no node that kept the time reports within the second or so before that first plan, as when the whole site lost power.

**Test.** `TestGatesKeepTheSitesTimeWhileNobodyPlans` and `TestARouterKeepsTheSitesTimeTooUnlessItsPlanIsFromItsDisk` in `control/controller`, and the end of `TestAStepOfEveryClockIsNotFollowedThroughARestartOfAll` in `control/ledger`.

**Cost.** About 18 bytes in each plan, before packing.

**Why the rest has no fix.** If no node lives through it, a reboot with clocks 3 hours ahead leaves the same disks and the same clock readings as a true outage of 3 hours. So the controllers must treat both alike.
Counting an outage as no time would pass `TestACutOutlastsAClockStepThatNoNodeLivesThrough`. But after every true outage, which is far likelier, a cut would then run on past its UTC end, and each scheduled command would start late by as much.
Only a clock from outside could tell the two apart, and that is the time server which was wrong.
A node that lived but is heard late could still tell them apart. The leader has by then recorded the end and sent it, so it would have to hold back every first plan after a reboot, for a time that no wait bounds. That was not built.
