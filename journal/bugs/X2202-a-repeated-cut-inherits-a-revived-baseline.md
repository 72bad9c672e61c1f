# X2202: after a recovery, a repeated cut inherits the baseline of a revived command (open)

**Found by** the last check of upgrades and recovery. All figures are from simulated accelerators.

**How it showed.** A backup had a cut in force that was later released. After `recover` it was released again, and a lost cut of 6 kW was repeated under its id. Its baseline was 38.2 kW for 48.9, so the site ran 13.5 kW under while status said `short`. With lighter traffic it was 44.7 for 42.7, and status claimed 8.6 kW for about 6.3.

**Cause.** The lost baseline is passed only as the site's present one, and `kept` prefers that of a command which is running or releasing. `Rebase` then skips it for being inherited.

**Not fixed.** A recalled baseline should outrank a predecessor's. That was not tried. It needs a mark in the ledger's entry, and a `Rebase` that also moves the command's heirs. Nodes do not say whether the lost baseline was itself inherited, which decides how other load is counted.

**What to do.** Repeat the cut with `fresh_baseline`, which then takes the lost baseline: 48.3 kW before and after, in one run on real processes. By the code, `--baseline` is not enough: one that is far above the inherited one is disputed, and the lower is used.

**Test.** api `TestALostCommandDoesNotInheritFromOneThatABackupRevived`, expected to fail. `TestALostCommandWithAFreshBaselineGetsItsFirstOne` checks the way round it.
