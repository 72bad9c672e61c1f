# An interval that was edited while masked cut twice

- **Found by:** the check of the fixes to commands and the grid.
- **How it showed:** Another event covered the rest of an interval, which was then extended. Its later piece counted from 35.6 kW, not 41.9.
- **Cause:** Any edit after a release was taken to mean that the call had been withdrawn and made again.
- **Fix:** A memo in the ledger marks a command that is released while its interval goes on. It is dropped when the interval is not asked for.
- **Test:** `TestAMaskedIntervalKeepsItsBaselineUnlessItIsWithdrawn`.
- **Cost:** Two more ledger entries for each such release.
