# X3403: retiring a router again did nothing

**Found by** the third check of the fencing of rosters, on real processes. It came with the fix to [X3102](X3102-excuses-that-outlived-their-grounds.md).

**How it showed.** A router had been retired and had run since. It died with two of three gates. After `uncordon` and `retire`, back to back, 24 of 24 new keys were still refused at 165 s.

**Cause.** The roster's mark on a router that had outlived its retirement was cleared only if a revision fell between the two commands.

**Fix.** The mark is the ledger's time of that retirement, and is never cleared. Only a later retirement counts, so neither does an earlier one from a backup.

**Test.** `TestARetirementSaysNothingOfARouterThatHasRunSince` (`control/feed`).

**Cost.** If the ledger's clock steps back to before the first retirement, a second counts only if it is made once the clock has passed that.
