# X3102, X3103, X3104, X3106: excuses that outlived their grounds

**Found by** the second check of the fencing of rosters, on real processes.

**How it showed.** In a split, keys got two whole answers. Each time [the fence](../fencing-rosters.md) had counted out a node that was still sealing.

| Id | Keys | Cause | Fix |
|---|---|---|---|
| X3102 | 41 of 48 | A router was retired and ran again. A new leader took the retirement for its present silence | The roster marks a router that is heard after its retirement |
| X3106 | 43 of 48 | A router's id came from its host and path, so a replacement on an empty disk spoke for one that still ran | The roster lists [each run](../runs-and-origins.md) |
| X3104 | 48 of 48 | Only one of two routers with one name is listed, so "every router has reminded" left out the other | While a twin is heard, and for 3 minutes more, reminders excuse no gate |
| X3103 | 24 of 24, for 20 s | A gate that was heard to stop started again, and voted for a router whose last plan was from before that | A gate that cannot vouch for a roster does not vote on a plan that is older than its start |

All four now give none.

**Tests.** `TestARetirementSaysNothingOfARouterThatHasRunSince`, `TestARouterSpeaksOnlyForRunsThatItKnowsToHaveEnded` and `TestRemindersExcuseNoGateWhileARouterHasATwin` (`control/feed`), and `TestAKeyHasOneAnswerThroughAnyChangesOfTheGates`.

**Cost.** A router that loses its disk counts as one that has [vanished](X3100-keys-wait-for-a-vanished-router.md). To retire a router a second time, its name must first be uncordoned.
With twins, a gate that crashes and is replaced counts as retired for 140 s. A gate that was stopped, rebooted or wiped gives no vote until a router's next plan, or for up to 20 s if the leader has just gone.

**Leads, from reading.** A stopped gate's next process can vote before the leader hears it: see [X4754](X4754-last-word-of-an-earlier-process.md).
On five gates or more, two such gates might also vote for a router that the other gates vouched for in the last 20 s.
