# X3606: an answer was called lost while an heir outside its key's registrars was silent

**Found by** the record of clients' requests under faults, on real processes.

**How it showed.** Three of four gates stopped in turn, and started again. The fourth was then paused for 9 s. 8 to 15 of 64 repeats got `answer_failed`, though all were whole afterwards.

**Cause.** The fix to [X3405](X3405-move-missed-by-a-registrar.md) asked only whether the registrars had voted, and not who was silent when the possible heirs were asked. Those were not asked at all if the answer's first gate had been switched off. And spare heirs were drawn at random, while a repeat asks the key's best 64 gates.

**Fix.** An answer is called lost only after those 64 have been asked, and each has replied or is gone by the rule for the answer's own gate: silent for 30 s, and lost by the controllers too. Otherwise the repeat gets `answer_interrupted`. Spare heirs come first from the same 64. Now none of 64 fails. Only the error changes, so no new run can start.

**Tests.** `TestAnAnswerIsNotCalledLostWhileAnHeirOutsideItsRegistrarsIsSilent` and `TestTheFirstSpareHeirsOfALargeSiteAreThoseThatARepeatAsks` (`core/attempt`).

**Cost.** For 30 s after any of those gates falls silent, an answer that is truly lost also gives `answer_interrupted`.

**Lead, from reading.** If none of a key's best 64 gates is at work, its answer goes to some other, which a repeat may not ask.
