# S5: a full gate ended accepted answers with `length`

**Found by** reading the first fix of S5, whose last resort this was.

**How it showed.** 12 streams of 20,000 tokens, with no cap and far more logprobs than they asked for, ran on a gate of 512 MiB with a mock engine. Eight ended with `length` after 9,900 to 15,000 tokens.
Another key's large requests got a 429 in 15 of 20 tries, and the gate's resident memory reached 531 MiB.

**Cause.** An answer with no cap reserves for 8,192 tokens, and the only way to stop its growth was to end it as at `max_tokens`. Growth was charged to the budget that all keys share.
The collector's limit was all of `GOMEMLIMIT`, which leaves out the binary.

**Fix.** Growth takes the key's own share, and then a second budget from which nothing new is admitted. Past that a run drops the events that its readers have had, all but the last 1 MiB. If that is not enough, it fails with the cause `gate_full`, and its router carries the answer on as after any failure.
Output that is held back would only be made again, so its next run reserves for the largest answer, and a second such failure is `answer_failed`. The collector's limit is 48 MiB lower.
All 12 now end whole in one run each, at 482 MiB, and the other key gets no 429.

| Option not taken | Why |
|---|---|
| Reserve for the whole context | A gate of 512 MiB would run one uncapped stream with `logprobs` or `n` for a key, where it runs up to 16 |
| Move every such answer, and drop nothing | Built first. All 12 ended whole, but nine paused for 7 to 18 s, since the mock had to write their text again |
| Stop reading from the engine | A paused run looks stalled and its engine hung. With routers that wait too, the two can wait for each other |

**Test.** `TestAnAcceptedAnswerIsNotCutShortWhenOthersFillItsGate`, `TestAnAnswerThatIsBeingReadStaysOnAFullGate`, `TestAStreamThatOutgrowsItsGateEndsWhole`, `TestHeldOutputThatFitsNoGateEndsInAnError`.

**Cost.** A later repeat gets dropped events as text only, as after a move. A move is a pause and a second prefill. An answer that cannot move gets an error where it got a short answer.
