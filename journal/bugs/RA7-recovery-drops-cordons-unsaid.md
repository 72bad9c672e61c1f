# A recovery dropped cordons and retirements, and nothing said so

**Found by** the check of 0.6.0's tools for operators.

**How it showed.** Within 8 s, a cordoned machine and a retired one were serving again.

**Cause.** They are entries in the ledger, so a backup lacks later ones. `recover` and its steps spoke only of commands.

**Fix.** `recover` gives the time of the last entry, and names each kind of change to repeat. It cannot list them, since the data that had them is gone.

**Test.** `TestAJobRecoversOnlyOnceAndFromThePositionThatWasShown`.

**Cost.** None. Status still does not name the machines that nodes' last plan had barred.
