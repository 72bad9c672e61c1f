# X3908: gates that lost power and came back at new addresses gave second answers

**Found by** the check of the fixes to keys, on real processes.

**How it showed.** Every node was killed, and the diaries lost their unsynced ends. The gates returned with their disks on new addresses. 24 of 24 keys got other text.

**Cause.** A gate that had its last process's diary left an empty will for that one, even if the diary had a gap. And its new place had a new [origin](../runs-and-origins.md#gates), so nothing showed [the loss](K10-keys-forgotten-in-a-crash.md).

**Fix.** That will says how far back the diary goes, as any other does.

**Tests.** `TestAGateThatMovesWithItsDiaryTellsWhetherThatHasAGap` (`control/feed`) and `TestAKeyHasOneAnswerThroughAnyChangesOfTheGates` (`core/attempt`).

**Cost.** Callers' keys are refused for 140 s after two gates do that, as they are for 120 s if they keep their addresses.
