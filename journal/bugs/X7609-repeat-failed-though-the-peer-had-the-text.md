# A repeat failed though the peer still had the text

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** A gate that kept copies of a peer's answers was killed, and seven repeats of seven got `answer_failed`.

**Cause.** The record names only the copy's gate.

**Fix.** After the key's heirs, a repeat asks each peer where it may run. A peer asks at most 16 of its gates, so a larger one may not find the text, and the repeat then fails as before.

**Test.** `TestARepeatFindsItsAnswerAtThePeerOnceTheCopyAtHomeIsLost` failed before the fix.

**Cost.** A round trip to each peer before the error.
