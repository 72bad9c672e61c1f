# X801: answers with logprobs stalled for minutes after an engine died

**Found by** the check of the fixes to dialects and memory.

**How it showed.** Two mock engines ran five streams with 20 alternatives, behind gates of 512 MiB. One died, and two of its answers waited 41 to 148 s for the other gate's own to end.

**Cause.** The fix of S5 held a recovery to its key's share, like a new request. Admission had filled that share, and kept nothing for a loss.

**Fix.** New requests fill half of a gate's memory, as before. A recovery ignores the keys' shares, and may reserve up to three quarters. A small one is refused only when answers really fill the gate.
Moving answers with no reservation was rejected: the only backstop is to end them with `length`, and a late answer is better than a cut one.

**Test.** `TestAFullGateHasRoomForTheAnswersOfALostOne`.

**Cost.** While moved answers hold a gate past half of its memory, it refuses all new requests.
Still open: past three quarters, a large answer waits though the room may be only reserved. With one such key, that takes three lost gates for each that is left. With many keys that fill every gate, losing over a third of the gates is enough.
`TestAMovedAnswerDoesNotWaitForRoomThatIsOnlyReserved` is expected to fail.
