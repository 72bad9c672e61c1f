# A start that only routers told of got a revived command's baseline

- **Found by:** the check of the fixes to elections and the grid.
- **How it showed:** Every node restarted while the controllers were recovered from a backup. A cut's baseline of 48.5 kW became 41.3.
- **Cause:** A router's starts came without their plan, so nothing showed that they were from before the recovery.
- **Fix:** They come with it, as a gate's do.
- **Test:** `TestACutThatABackupHadAsScheduledKeepsItsFirstBaseline`.
- **Cost:** None.
