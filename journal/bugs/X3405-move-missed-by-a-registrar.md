# X3405: a registrar that missed a hand-over was taken as proof of none

**Found by** the check of the fix to [X3404](X3404-passed-answer-called-lost.md), on real processes.

**How it showed.** Two of three gates were restarted cleanly at overlapping times, so one's answers went to the third. That one was then paused for 9 s. 19 to 24 of 48 repeats got `answer_failed`, though all were whole afterwards.

**Cause.** Any other gate's vote counted as proof that the answer had not moved. But one that was down during the hand-over has the seal from before it.

**Fix.** An answer is called lost only if every other gate among its key's registrars has voted. Now none of 48 fails: 22 get `answer_interrupted`, and are whole afterwards. Only the error changes, so no new run can start.

**Not tried.** Having the stopping gate record where each answer went, which changes what it stores.

**Test.** `TestAnAnswerIsNotCalledLostWhileOneHeirIsSilent` (`core/attempt`).

**Cost.** While one such registrar is down or slow, an answer that is truly lost also gives `answer_interrupted`.
