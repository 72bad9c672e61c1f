# A controller that was kept out stood in, and dropped an acknowledged cut

**Found by** the check of the fixes to the ledger and to cuts. All figures are from simulated accelerators.

**How it showed.** A frozen controller came back alive after a recovery from a backup that lacked 12 changes. It stood in and took every node. A cut of 6 kW went to 0 in 6 of 7 runs, and in 4 the sound ledger was then marked as restored.

**Cause.** A volunteer compared only counts of changes, and then sent its plans under the nodes' epoch. And nodes that a stand-in fed looked no further, so one that began before the recovered leader kept them.

**Fix.** `Agenda.Includes` also asks for the plan's epoch, and compares marks. A stand-in's nodes keep searching, and a hub with plans of a later epoch comes first.
Asking the other controllers for their generation was rejected, since the one that is kept out may reach only nodes.

**Tests.** `TestAControllerOfAnotherHistoryDoesNotStandInThoughItHasMoreChanges` and `TestNodesLeaveAStandInOfAnEarlierEpochForTheLeader`.

**Cost.** Under a stand-in, each node dials another hub about every 5 s. It may take a few such dials to find a recovered leader, and a cut waits for that.

**A recovered pair that did not come up** beside a frozen third was no bug, by the code: a controller that starts [waits for every other](../rejoin-guard.md), or for a leader. So it shows whenever the third is frozen before the pair has joined, and `/readyz` names it.
