# A router never tried a failed save again, so a cancelled cut ran later

**Found by.** The check of the operator's tools.

**How it showed.** A cut was cancelled while the routers' disks were full for 3 s. After a restart with no controller, it ran: 47.3 to 36.2 kW.

**Cause.** A plan counted as saved before the write, whose error was only logged. The roster and the planner's memory had the same mistake. No save synced its directory.

**Fix.** All three are tried until they are saved, and status names the node meanwhile. A `plan.bin` of other commands is removed when a save fails, which needs no room. A router also saves as it stops. The ledger's clock file, grid memos and the ledger itself already tried again.

**Tests.** e2e `TestARouterWithAFullDiskKeepsNoCancelledCut`, feed `TestFilesThatCouldNotBeSavedAreSavedLater`.

**Cost.** A router whose disk stays full has no saved plan after the next command. One more sync for each save. A file stays stale on a disk that has become read-only, and on a router that was down at the cancellation: nothing there can know.
