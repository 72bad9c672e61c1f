# The repeat of a running cut said that it was not recorded

**Found by** the check of the fixes to the ledger.

**How it showed.** A reply was lost, and `curtail` exited 4. The quorum went. The repeat exited 1, "not recorded, and it will not be", while the cut was in force.

**Cause.** A failure to get a ticket is a refusal of that call alone, but the exit code speaks of the command. `release`, `cordon`, `uncordon` and a machine's retirement had the same mistake.

**Fix.** If the caller named the subject, and the call fails before the leader has judged the change, the verb exits 4 and says that this call changed nothing. The first fix listed the failures to doubt, and missed a refused key and a token file that had gone. Now the verdicts are listed, and all else is doubted. Over HTTP, `refused` still speaks of one request.

**Test.** `TestARepeatThatFindsNoLeaderDeniesNothing` and `TestARepeatWhoseKeyIsRefusedDeniesNothing` in `cli`.

**Cost.** A first call with `--id` that finds no leader, or has a wrong key, exits 4 too, since nothing tells it from a repeat. A flag that cannot be parsed still exits 1: the same line could never have been recorded.
