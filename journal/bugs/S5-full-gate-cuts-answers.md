# S5: a full gate ended accepted answers with `length`

**Found by** reading the first fix of S5, whose last resort this was.

**How it showed.** 12 streams of 20,000 tokens, with no cap and far more logprobs than they asked for, ran on a gate of 512 MiB with a mock engine. Eight ended with `length` after 9,900 to 15,000 tokens.
Another key's large requests got a 429 in 15 of 20 tries, and the gate's resident memory reached 531 MiB.

**Cause.** An answer with no cap reserves for 8,192 tokens, and the only way to stop its growth was to end it as at `max_tokens`. Growth was charged to the budget that all keys share.
The collector's limit was all of `GOMEMLIMIT`, which leaves out the binary.

**Fix.** Growth takes the key's own share, and then a second budget from which nothing new is admitted. Past that the run fails with the cause `gate_full`, and its router carries the answer on as after any failure.
Output that is held back would only be made again, so its next run reserves for the largest answer, and a second such failure is `answer_failed`. The collector's limit is 48 MiB lower.
All 12 now end whole, at 484 MiB, and the other key gets no 429 for the gate's memory.

| Option not taken | Why |
|---|---|
| Reserve for the whole context | A gate of 512 MiB would run one uncapped stream with `logprobs` or `n` for a key, where it runs up to 16 |
| Stop reading from the engine | A paused run looks stalled and its engine hung. With routers that wait too, the two can wait for each other |

**Test.** `TestAnAcceptedAnswerIsNotCutShortWhenOthersFillItsGate`, `TestAStreamThatOutgrowsItsGateEndsWhole`, `TestHeldOutputThatFitsNoGateEndsInAnError`.

**Cost.** A move is a pause and a second prefill. An answer that cannot move gets an error where it got a short answer.
