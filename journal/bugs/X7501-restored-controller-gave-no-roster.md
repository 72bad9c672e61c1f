# A restored controller that had never planned gave new routers no roster

**Found by** reading the fix of RA6.

**How it showed.** After a restart under `needs_recovery`, a new router knew of no gate.

**Cause.** A hub had a roster only from a plan.

**Fix.** It takes the ledger's, and relays pass that on.

**Test.** `TestAControllerOnAStaleBackupGivesANewRouterNoPlan`, which was seen to fail without the fix.

**Cost.** None.
