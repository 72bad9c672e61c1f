# `recover` could not read the data of a controller that was being removed

**Found by** the check of the operator's tools.

**How it showed.** From three controllers to one, the only data that could be inspected was that of the one that stayed. It had missed a command.

**Cause.** Opening a directory required its name to be in the config, even only to read it.

**Fix.** Only starting and recovering require that. The refusal and the manual say to copy the best directory to a controller that stays.

**Test.** `TestTheDataOfAMemberThatIsRemovedCanBeReadAndKept` in `control/ledger`.

**Cost.** None.
