# An answer that finished just past 64 MiB lost its count

**Found by** asking whether `length` is an honest end at that limit.

**The limit.** `length` is what an engine says at its own cap or context too: the text is right as far as it goes, and is not whole. No API shows it as a normal end, and a cut tool call is marked.
An error would throw away all of an unstreamed answer, and its repeat would do the same. So it stays. Messages and Responses have no other word for it than their cap's.

**The bug.** If the chunk that passed the limit also finished the answer, the closing count was not read, and `usage` was short. It is now read.

**Test.** `TestAnAnswerAtTheLimitOfItsSizeSaysThatItWasCutOff`.

**Cost.** None.
