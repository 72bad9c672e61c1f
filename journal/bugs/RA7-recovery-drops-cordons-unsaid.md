# A recovery dropped cordons and retirements, and nothing said so

**Found by** the check of 0.6.0's tools for operators.

**How it showed.** Within 8 s, a cordoned machine and a retired one were serving again.

**Cause.** They are entries in the ledger, so a backup lacks later ones. `recover` and its steps spoke only of commands.

**Fix.** `recover` gives the time of the last entry, and names each kind of change to repeat. It cannot list them, since the data that had them is gone.
So each node compares its plans from before and after a recovery, and status passes on what it finds. A router counts the dropped changes, and names the machines that its plan had barred, or that its roster no longer listed. A gate tells of itself, even after a restart, by [its note of its last plan](RA6-new-router-drops-the-cut.md).
A router remembers a machine that was barred when it left, and names it when it serves again. No machine that returns is named once as many changes have been made as were dropped, since it may have been uncordoned. A check of the first version found both cases.
Nodes do not put a cordon back. Their plan may be older than an uncordon, and only a person knows.

**Test.** `TestStatusNamesAMachineWhoseCordonARecoveryHasUndone`, which failed before, `TestAGateThatHasRestartedTellsOfItsUndoneCordon`, which was seen to fail without the gate's file, and those in `undone_test.go`.

**Cost.** The site is `degraded` for up to an hour if a dropped change is not repeated. A gate with a certificate file that first started during the outage is named among the possible retirements. Lost uncordons are counted, not named: `ebbgate machines` shows those machines as cordoned.
