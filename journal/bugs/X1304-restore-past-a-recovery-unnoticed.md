# A restore from before a recovery went unnoticed

**Found by** the check of the operator's tools.

**How it showed.** Backups were taken, `recover` was run, and a cut was acknowledged. All nodes lost power, and the controllers were restored. Status said `healthy`, and the router wrote over its saved plan, the last trace of the cut.

**Cause.** A saved plan was compared only with a record of its own epoch.

**Fix.** One of a later epoch shows a restore too, and the router keeps it.

**Test.** `TestARoutersSavedPlanShowsARestoreFromBeforeARecovery` in `core/loop`.

**Cost.** A router that brings the data directory of another, younger site looks the same, and the controllers then wait for `recover`. Empty that directory when a host changes sites.
