# The guard against a restore lifted itself at the next election

**Found by** the check of the fixes to the ledger.

**How it showed.** Restored controllers asked for `recover`. After one restart of the leader, status said `healthy`, and an acknowledged cut and cordon were gone.

**Cause.** The finding was kept in memory for 5 s, and the leader went on sending plans. Each election raised its term, until nodes took them.

**Fix.** The finding is an entry in the ledger, and only a raised epoch clears it. While it stands, the state refuses operators' changes, and the loop withholds its plans and records no starts. A deposed leader may see a later plan too, but cannot commit that entry.

**Test.** `TestARestoredLeaderUndoesNothingInAnyTerm` in `core/loop`, and `TestRestoredControllersTakeNoChangeWhoeverLeads` in `control/api`.

**Cost.** Only `recover` ends the refusal: stopping the nodes that showed it no longer does. Until then nobody steers, and no machine can join. The controllers count as ready, so that status can be reached.
