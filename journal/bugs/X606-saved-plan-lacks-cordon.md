# A saved plan lacked the cordon of a machine that joined later

**Found by** the check of the fixes to the ledger.

**How it showed.** A machine was cordoned with `--absent`, and then joined. After all nodes restarted with no controller, it started 15 of 31 requests.

**Cause.** A plan was saved when operators changed something. But a cordon becomes barred slots only through the roster, and slots beyond a plan are open.

**Fix.** A plan is also saved when its number of slots, or which of them are barred, changes.

**Test.** `TestAPlanIsSavedWhenOtherSlotsAreBarred` in `control/feed`.

**Cost.** One small synced write when machines join or leave, off the path of requests.
