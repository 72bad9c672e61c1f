# X1702: a stream that had dropped its read events passed for output that is held back

**Found by** the check of the fixes to memory, from reading.

**How it showed.** Only in a unit test, from token 5,203 on a full gate. Such a stream would need room for the largest answer to move, and would fail at its second move.

**Cause.** Each dropped event took its record's 128 bytes off the count of released bytes, which had never included them.

**Fix.** Only the events' data is taken off.

**Test.** `TestAnAnswerThatIsBeingReadStaysOnAFullGate`.

**Cost.** None.
