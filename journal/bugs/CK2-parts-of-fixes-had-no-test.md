# CK2: eight parts of fixes could be removed with no test failing

**Found by** the checks of the fixes to Raft and to the engines' connectors, which took each part out in turn.

**How it showed.** The named tests stayed green. Two of the removals turned off a whole fix.

**Cause.** Most tests called a new function themselves, so nothing showed that the product calls it. LK1's test took a release for the proof that a transfer was over, since both carry the fetch's id.

**Fix.** Each part has a test, which was seen to fail without it:

| Part | Test |
|---|---|
| RA5: a member tells what it has applied | `TestAnAppliedEntryThatMostDisksLostToBackupsTakesARecovery` |
| RA6: the controller tells its hub of a restore | `TestAControllerOnAStaleBackupGivesANewRouterNoPlan` |
| RA7: a reload sets the key table's addresses | `TestARouterSeeksTheKeyTableAtControllersThatAReloadAdds` |
| RA7: a recovered roster waits for addresses | `TestARecoveredRosterWaitsForEveryGatesAddress` |
| RA7: `recover` prints the last entry's time | `TestAJobRecoversOnlyOnceAndFromThePositionThatWasShown` |
| LK1: the proof has the lost fetch's id | `TestADecoderReturnsOnlyAfterAFetchUnderTheLostOnesID` |
| LK4: the router scopes a prompt's chain, at home and for guests | `TestAGateExpectsCacheHitsOnlyFromTheSameSender` |
| CR2: releases stop after one fails | `TestAWorkersContextsAreLeftOnceAReleaseHasFailed` |

**Cost.** About 20 s of tests, nearly all of it waiting.

**Left.** Three open cases have no test. A rollback to a recovery that 0.6.0's chart made (RA3) runs only that release's manifest and image. A decoder that exits with the worker from which it fetches (CR2) is vLLM's own doing, which a mock would only repeat. RA9's rollback and loss in mid-rollout need a cluster.

**Lead.** If a restored controller hears an older node before its first plan, it gives a new router no roster either. That router then knows of no gate to ask for a plan. This was seen in one process only, while the RA6 test was written.
