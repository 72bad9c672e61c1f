# K4: a brief split fails one reader of a shared key (partly fixed)

**Found by** the record of clients' requests.

**How it showed.** One of two readers got `answer_failed` at token 299 of 300, in a split of 1.6 s.

**Cause.** Traced in the model, and not in that record. One reader loses the run's gate, and the other reads on beyond the split, unheard by the registrars. Its last claim may be a second old when the split begins,
so 0.7 s later it is taken for dead, and the answer moves. The texts then differ, and only one can be sealed.

**Fix.** A silent reader that was heard beside the mover is another client. The mover now waits for it until 2.1 s of the 3 s gap have gone, unless the gate refuses connections.
[The strict model](../arbiters-and-diaries.md#a-strict-model) found three more ways to the same error, which are fixed.

A longer split still does it. The mover cannot tell it from a frozen router and gate, when it must go on within 3 s. Only readers in lock-step could avoid both, with a round trip for each token.

**Tests.** `TestAMoveWaitsForAnotherClientForAsLongAsTheRecoveryGapAllows` and `TestAKeyHasOneAnswer` (`core/attempt`). `TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit` is expected to fail.

**Cost.** Up to 1 s more of the gap, when a gate and another reader's router freeze together.
