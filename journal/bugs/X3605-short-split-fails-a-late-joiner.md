# X3605: a short split failed a client that had just joined

**Found by** the check of keys and kept answers, in its record of clients.

**How it showed.** A second client joined a key 0.45 s before the first one's router and the answer's gate were cut off for 1.4 s. Then 3 and 9 of 80 clients got `answer_failed`.

**Cause.** A mover [waits for a silent reader that is another client](K4-brief-split-fails-a-reader.md). A registrar knew that only if it had heard that reader since the mover came, which takes up to a second.

**Fix.** Readers whose `Ebbgate-Try` names different calls are different clients too. None of 160 then failed. Where one gives no name, the silent reader still looks like the mover's own earlier try.

**Test.** `TestAMoveWaitsForAClientThatNamesAnotherCallThoughItWasLastHeardBeforeTheMover` (`core/attempt`).

**Cost.** Up to 1 s more of the gap, if that other client has died with its router.
