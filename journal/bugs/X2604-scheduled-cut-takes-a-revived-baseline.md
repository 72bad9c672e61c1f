# X2604: after a recovery, a scheduled cut took a revived command's baseline

**Found by** the check of the fixes to commands.

**How it showed.** A backup had one cut in force and the next scheduled. After `recover`, the second's baseline went from 49.8 to 41.6 kW.

**Cause.** [X2202's fix](X2202-a-repeated-cut-inherits-a-revived-baseline.md) marked a start as the first only if the ledger lacked its command.

**Fix.** Any start that is told from an earlier epoch is `first`.

**Test.** `TestACutThatABackupHadAsScheduledKeepsItsFirstBaseline`.

**Cost.** None beyond X2202's.
