# X4753: a recovered leader's own revisions hid the roster that it had lost

**Found by** reading, and then shown in the histories of `core/attempt`.

**How it showed.** Gates joined after a backup, and went on beyond a split with a router. The controllers were recovered, and one more gate joined before a router told them what they had lost. Both sides then answered keys.

**Cause.** There were three.

- Rosters were compared by number, and a leader that starts from an old one uses the lost numbers again. Once its own had caught up, no node saw that a roster was lost.
- If one did, the leader put its own changes before the lost ones. So its new gates counted towards the fence of a roster that they were never in.
- A gate of the lost roster that joined it with an empty disk got a new [origin](../runs-and-origins.md#gates), which hid that it had lost seals.

**Fix.** A roster names the leader that made its latest revisions, and the revision at which that one began. Another leader's revision after that is lost, whatever its number. A gate that knows such a one gives no vote until the leader has regained it.
The changes that a leader regains now lead through the lost roster, and from there to its own. It regains the origins too.

**Tests.** `TestARecoveredLeadersOwnRevisionsHideNoRosterThatItHasLost`, `TestGatesThatJoinARecoveredLeaderEmptyAreNotTakenForNew` and `TestAGateGivesNoVoteByARosterThatDoesNotFollowItsOwn` (`core/attempt`), and `TestALeaderRegainsARosterThatItsOwnRevisionsHavePassed` and `TestALeaderHearsOfALostRosterFromAGateWhateverItsNumber` (`control/feed`).
`TestAKeyHasOneAnswerThroughAnyChangesOfTheGates` has a new kind of history, in which recovered leaders change the gates first. With only the first cause fixed, 2 of 500 had second answers. With the second too, none of 1,500 did. With all three, none of 2,100 did, two thirds of which also had faults of disks or routers.
Fifteen parts of the fix were taken out in turn. Five failed none of the tests that were run, so the second test of `control/feed` now also checks what a gate is taken to know, and `TestALeaderRegainsARosterFromWhichItsPredecessorsHadParted` is new. Each now fails one.

**Cost.** Rosters and claims have two more fields, which older files lack: those compare by number. A leader now regains more often, which refuses callers' keys for a second or so.

**What is left.** A lost roster is still hidden if no node that knows it is heard until a later leader has made a revision. A controller's own registrar compares by number, since it reports to nobody.
