# The grid was told an old ledger's state as certain

**Found by** reading, and then in a test with a mock server.

**How it showed.** Under `needs_recovery`, reports said `RUNNING_CURTAILED` and gave a baseline, both with the quality `OK`. The lost record may have ended that cut.

**Cause.** Reports never asked whether the ledger was an old copy.

**Fix.** `OPERATING_STATE` and `BASELINE` are `MISSING` until `recover`. After it they are `ESTIMATED` for any interval that meets the time which the copy lacked. The meter's figures go on as before.

**Test.** `TestAnOldCopyOfTheLedgerDoesNotVouchForTheSitesState`, which was seen to fail without the fix.

**Cost.** A report that went as `MISSING` is not sent again.
