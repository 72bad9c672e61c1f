# X2605: a lost cut that had kept a contract's baseline got the meter's

**Found by** the check of the fixes to commands.

**How it showed.** Repeated after `recover`, the cut had a baseline of 32.3 kW for the 34.9 that was given.

**Cause.** Nodes told only the baseline that a cut had measured itself. Half of the bug came with [X2202's fix](X2202-a-repeated-cut-inherits-a-revived-baseline.md).

**Fix.** Nodes tell the contract's figure too.

**Test.** `TestALostCutThatHadKeptAContractsBaselineGetsItAgain`.

**Cost.** None beyond X2202's.
