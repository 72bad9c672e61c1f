# Status said holding, with no command

**Found by** the check of commands and the ledger, in 221 of 5,926 readings while commands replaced each other.

**Cause.** Status looked for the command of its figures only among those that plans are still made from. One that has just been replaced is not among them, though the figures are of it until the next plan.

**Fix.** It is then read from the whole record.

**Test.** `TestStatusGivesTheCommandOfItsFiguresWhileAnotherReplacesIt`.

**Cost.** None.
