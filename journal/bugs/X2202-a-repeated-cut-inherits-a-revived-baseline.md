# X2202: after a recovery, a repeated cut inherits the baseline of a revived command

**Found by** the last check of upgrades and recovery. All figures are from simulated accelerators.

**How it showed.** A backup had a cut in force that was later released. After `recover` it was released again, and a lost cut of 6 kW was repeated under its id. Its baseline was 38.2 kW for 48.9, so the site ran 13.5 kW under while status said `short`. With lighter traffic it was 44.7 for 42.7, and status claimed 8.6 kW for about 6.3.

**Cause.** The lost baseline is passed only as the site's present one, and `kept` prefers that of a command which is running or releasing. `Rebase` then skips it for being inherited.

**Fix.** A recalled baseline is marked `first` in the ledger's entry, and outranks a predecessor's. If the two are equal, the lost command had inherited it, and does so again. `Rebase` follows the same rule, and moves the commands that got their baseline by way of this one. Entries with no mark replay as before.
Gates told of their commands only after 0.6 s with no plan, so a quicker recovery lost the baseline. They now also tell when the epoch rises.
The check of this fix found two more. A cut that the backup had as scheduled still took the revived baseline, so any start that is told from an earlier epoch is now `first` (X2604, `TestACutThatABackupHadAsScheduledKeepsItsFirstBaseline`).
A cut that had kept a contract's baseline got the meter's, so nodes now tell that figure too (X2605, `TestALostCutThatHadKeptAContractsBaselineGetsItAgain`).

**Tests.** api `TestALostCommandDoesNotInheritFromOneThatABackupRevived`; loop `TestALostCommandThatIsGivenEarlyKeepsNoRevivedBaselineAndNorDoItsHeirs` and `TestALostBaselineIsRecalledThoughTheRecoveryLeavesNoGapInPlans`. On real processes the baseline was 49.2 kW before and after.

**Cost.** Two more fields in entries of format 5.
