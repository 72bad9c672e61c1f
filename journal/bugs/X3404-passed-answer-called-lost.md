# X3404: an answer that was passed on was called lost

**Found by** the record of clients' requests in the third check of keys, on real processes.

**How it showed.** A gate was restarted cleanly. Then it and a router were cut off for 9 s, or the other gates were paused. 18 to 22 of 48 repeats got `answer_failed`, though all were whole afterwards.

**Cause.** A stopping gate keeps no record of where it passed an answer. The router took that gate's "no such run", and the silence of all others, for proof of loss.

**Fix.** It says that an answer is lost only if a quorum of registrars has voted, with one gate that could be an heir, if the site has any. Otherwise the repeat gets `answer_interrupted`. Now none of 48 fails, on 2, 3 or 6 gates. One such gate was too few: see [X3405](X3405-move-missed-by-a-registrar.md).

**Tried first.** Waiting for proof: on two gates the request ended up with a run of its own, which `TestTwoGatesThatAnswerInTurnGiveAKeyOneAnswer` caught.

**Test.** `TestAnAnswerIsNotCalledLostWhileItsHeirsAreSilent` (`core/attempt`).

**Cost.** While those registrars are down, an answer that is truly lost also gives `answer_interrupted`.

An answer that went only to some other heir was still called lost: see [X3606](X3606-heir-outside-the-registrars-called-lost.md).
