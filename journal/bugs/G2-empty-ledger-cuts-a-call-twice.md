# A grid call was cut twice after all controllers started empty

- **Found by:** the reading of the journal's leads.
- **How it showed:** A call was withdrawn and given again, and all controllers then lost their data. On simulated accelerators its baseline became 28.8 kW, where it had been 34.5. A call's first command kept its baseline.
- **Cause:** Nodes tell a lost command's baseline by its id. The id counts the interval's commands, and an empty ledger counted from 1 again.
- **Fix:** The count goes on from the ids that nodes have told of. The same run then keeps its baseline.
- **Test:** `TestACallThatTheLedgerHasLostKeepsItsBaselineWhateverItsTry`.
- **Cost:** None.
