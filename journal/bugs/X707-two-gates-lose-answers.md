# X707: with two gates, the death of one interrupted half of the keyed answers

**Found by** the check of the fixes to keys.

**How it showed.** 6 of 12 streams ended in `answer_interrupted` after 20 s, some of them on the healthy gate.

**Cause.** The key's first registrar decided alone. If the other could too, both sides of a split would answer.

**Fix.** On such a site, most of the controllers together are [the third registrar](../arbiters-and-diaries.md).
The `e2e` test then failed once, probably because the gate died before a router's first survey. So a small site's first census also fetches its voters' lists (`TestAnAnswerEndsIfAGateOfTwoDiesBeforeTheFirstSurvey`).

**Tests.** `TestAnAnswerEndsWhenOneGateOfTwoDies`, `TestTwoGatesNeedNoController` and `TestTwoGatesThatAnswerInTurnGiveAKeyOneAnswer` (`core/attempt`), and `TestKeyedAnswersEndWholeWhenOneMachineOfTwoDies` (`e2e`).

**Cost.** With one gate and most controllers down together, all of callers' own keys are refused, where half were.
