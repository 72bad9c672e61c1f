# X801: answers with logprobs stalled for minutes after an engine died

**Found by** the check of the fixes to dialects and memory.

**How it showed.** Two mock engines ran five streams with 20 alternatives, behind gates of 512 MiB. One died, and two of its answers waited 41 to 148 s for the other gate's own to end.

**Cause.** The fix of S5 held a recovery to its key's share, like a new request. Admission had filled that share, and kept nothing for a loss.

**Fix.** New requests fill half of a gate's memory, as before. A recovery ignores the keys' shares, and may reserve up to three quarters. A small one is refused only when answers really fill the gate.
Moving answers with no reservation was rejected: the only backstop is to end them with `length`, and a late answer is better than a cut one.

**Test.** `TestAFullGateHasRoomForTheAnswersOfALostOne`.

**Then** a large answer still waited past three quarters, though the room might be only reserved. Since [a full gate moves answers](S5-full-gate-cuts-answers.md) and no longer cuts them,
a proposal says how much of its size is firm. A moved stream needs room only for that, unless the gate's spare room is half full. The test is `TestAMovedAnswerDoesNotWaitForRoomThatIsOnlyReserved`.

**Cost.** An answer that comes in one piece cannot be stopped as it grows, so it still waits for room for its whole estimate.

**Real memory at the ceiling.** Three of four mock engines died under 20 requests with images of 12 MiB. The last gate, of 512 MiB, ran 15 at once and reached 482 MiB. With its kept answers full too it reached 539 and 547.
So kept answers now give way, the largest tenant's first, and a repeat of one that was dropped gets `answer_failed`. It then reached 481 and 491 MiB. The test is `TestKeptAnswersGiveWayToMovedOnes`.
