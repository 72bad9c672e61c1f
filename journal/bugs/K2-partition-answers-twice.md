# K2: both sides of a partition answered a key

**Found by** the project's own check of its promises, and the record of clients.

**How it showed.** In a split of six gates, 8 of 8 keys got two answers. A router that had been cut off also ran repeats again for a second after the network healed.

**Cause.** A router took its votes from whichever gates answered, and went on even with none.

**Fix.** A run starts, moves and ends only with two of the key's three fixed registrars. Keys that one client has just made are exempt. See [Sealing an answer](../sealing-answers.md).

**Tests.** `TestOnlyOneSideOfASplitAnswersAKeyAndBothAnswerPrivateOnes`, `TestAKeyIsRefusedWithoutProofUnlessItIsPrivate` and `TestAKeyHasOneAnswer`, which now has splits and spares no registrar. The audit no longer excuses `two_answers` under a fault.

**Cost.** With a tenth of the gates cut off, 2.3% of callers' keys get a 503, and none if those are one rack. [Sealing an answer](../sealing-answers.md) has the rest.
