# A repeat failed though the peer still had the text

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** A gate that kept copies of a peer's answers was killed, and seven repeats of seven got `answer_failed`.

**Cause.** The record names only the copy's gate.

**Fix.** After the key's heirs, a repeat asks each peer where it may run. A peer asks its gates 16 at a time, and the repeat asks again until it has had them all. It waits up to 30 s for a peer that is out of reach.

**Test.** `TestARepeatFindsItsAnswerAtThePeerOnceTheCopyAtHomeIsLost`, `TestARepeatHasEveryGateOfALargePeerAskedForItsAnswer` and `TestARepeatWaitsForThePeerThatMadeItsAnswerOnceTheCopyAtHomeIsLost` failed before their fixes.

**Cost.** Before the error, a round trip for each 16 gates of each peer, or 30 s if one is away.
