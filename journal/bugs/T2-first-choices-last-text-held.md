# T2: the first choice's last text waited for the other choices

**Found by** the second check of the clients' record.

**How it showed.** With `n: 2` and no fault, a first choice of 40 tokens got its last one 4.85 s late, when the other's 340 had ended.

**Cause.** A finish reason is held until the whole answer is safe. Some engines send the last text in the same chunk, and all of that chunk was held.

**Fix.** While other choices are open, such a chunk is split: its text goes at once, and a chunk with only the finish is held (`serve/chat/send.go`). The longest gap is now 0.05 s.

**Test.** `TestTheFirstChoicesLastTextDoesNotWaitForTheOthers` (`serve/chat`).

**Cost.** One more event in such a stream.
