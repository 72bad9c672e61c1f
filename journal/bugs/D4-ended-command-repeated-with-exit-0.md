# A cancelled command, given again, printed "Recorded"

**Found by** the operator's check.

**How it showed.** `curtail` with the id of a cancelled or released command exited 0, and nothing ran.

**Cause.** It looked at the outcome only while it followed a cut.

**Fix.** It prints the outcome of any repeat, and exits 5 if the command has ended. Exit 1 would be wrong: after an unknown outcome, a script would take it that the cut had never run.

**Test.** `TestTheRepeatOfAnEndedCommandFails` in `cli`.

**Cost.** None.
