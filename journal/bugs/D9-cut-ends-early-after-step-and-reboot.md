# A cut ended early if the controllers' clocks stepped and their hosts rebooted

From 0.6.0 [a corrected clock brings the cut back](../correcting-the-time.md). This is the note of 0.5.0.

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

**Tried and undone: a late correction.** A node that is heard late, or a clock that is put right, can tell the two apart. Holding back the first plan for them was rejected: no wait is long enough, and every true outage would pay it.
So the time that a leader took from wall clocks alone was marked as a guess. It gave way to nodes that had counted since before it, for a day, and to clocks that stepped back, for 15 minutes. A new field of entries then resumed each cut that it had ended.
On real processes, with clocks 3 hours ahead, the cut was in force again within 2 s. But all that was done under the guess was by then final, and only one such thing was taken back:

| Find | What the correction left wrong |
|---|---|
| [X4201](X4201-cancelled-cut-runs-after-correction.md) | A cut that had been marked `missed` ran after its cancellation |
| [X4202](X4202-release-undone-by-resume.md) | A cut that had been marked `completed` came back after its release |
| [X4203](X4203-second-reboot-ignores-witnesses.md) | Rows in the future made the next reboot reject the true time |
| [X4205](X4205-guessed-samples-replace-true-ones.md) | Those rows kept out the true ones |

Two of these undo an acknowledged release, which is worse than the early end, so the whole was undone before any release had it. Only [a correction forward](X4204-slow-clock-never-corrected.md), which revives nothing, is kept.
Another try must record releases of commands that look finished, and void the rows, memos and reports made under the guess. Reports that the utility already has cannot be voided.
