# The repeat of a running cut said that it was not recorded

**Found by** the check of the fixes to the ledger.

**How it showed.** A reply was lost, and `curtail` exited 4. The quorum went. The repeat exited 1, "not recorded, and it will not be", while the cut was in force.

**Cause.** A failure to get a ticket is a refusal of that call alone, but the exit code speaks of the command. `release`, `cordon`, `uncordon` and a machine's retirement had the same mistake.

**Fix.** If the caller named the subject, and no leader answers, the verb exits 4 and says that this call changed nothing. Over HTTP, `refused` still speaks of one request.

**Test.** `TestARepeatThatFindsNoLeaderDeniesNothing` in `cli`.

**Cost.** A first call with `--id` that finds no leader exits 4 too, since nothing tells it from a repeat. A refused key or a bad flag still exits 1, and says nothing of an earlier call.
