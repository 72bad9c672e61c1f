# A cut ended early if the controllers' clocks stepped and their hosts rebooted

**Found by** the project's own journal.

**How it showed.** With all controllers killed in a one-hour cut, their clocks put 3 hours ahead and their records of the time removed, they came back and marked the cut `completed`.

**Cause.** The site's time was kept against each host's uptime, which a reboot voids. That left only the wall clocks.

**Fix.** Each plan carries the site's time, and a gate that lacks plans reports that with the plan's age. Before its first plan, a controller with no record of its own takes the gates' median, if that is over 5 s from its time. In the same trial the cut then stays active, and status names the wrong clock.
Routers that lived through it count as gates do.

**Evidence that came after the first plan** was still ignored. So were the clocks themselves, when a time server put them right just after the boot: that step covered a command, and was doubted for as long as it did. A clock that began in 1970 covered every command, for good.
The time that a leader takes from wall clocks alone is now a `command.Guess`, which all controllers share and keep. It gives way to:

| Evidence | Limit, and why |
|---|---|
| A gate, router or controller that has counted since before the guess | The first to be heard settle it, within a day. Otherwise one frozen node could move the time of a healthy site |
| Wall clocks that step back | Within 15 minutes. A step ahead is still doubted, since it could skip a cut |
| Wall clocks that began before the ledger's last record, and step past it | None is needed: the guess is known to be wrong |

No correction goes to before that last record, and none is made once a command has started by the guess, since its end would move. After one, the leader's next entry resumes each command whose end has yet to come.
Holding back the first plan was rejected: no wait is long enough, and every true outage would pay it.
On real processes, with clocks 3 hours ahead, the cut was in force again within 2 s of the nodes' return or of the clocks' correction. Before, it stayed `completed` in both cases.

**Test.** `TestGatesKeepTheSitesTimeWhileNobodyPlans` and `TestARouterKeepsTheSitesTimeTooUnlessItsPlanIsFromItsDisk` in `control/controller`, and the end of `TestAStepOfEveryClockIsNotFollowedThroughARestartOfAll` in `control/ledger`. For late evidence, `guess_test.go` in `control/api` and `TestAMemberThatKeptTheTimeCorrectsALeaderThatGuessedIt`.

**Cost.** About 18 bytes in each plan, before packing. The cut lapses until the evidence comes. Entries have a new field, `resumed`.

**Why the rest has no fix.** If no node lives through it and the clocks stay wrong, a reboot with clocks 3 hours ahead leaves the same disks and the same clock readings as a true outage of 3 hours. So the controllers must treat both alike.
Counting an outage as no time would pass `TestACutOutlastsAClockStepThatNoNodeLivesThrough`. But after every true outage, which is far likelier, a cut would then run on past its UTC end, and each scheduled command would start late by as much.
Only a clock from outside could tell the two apart, and that is the time server which was wrong.
