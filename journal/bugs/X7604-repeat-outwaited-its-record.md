# A repeat that waited for its gate got a second answer

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** A repeat came 100 s after the answer, whose gate was paused for 26 s. It got another whole answer.

**Cause.** The record lapsed during the wait, and the request took the key for new.

**Fix.** A request that has seen its key finished starts no run. If it has the text by then, it claims the key again for that run. Otherwise it fails.

**Tests.** `TestARepeatThatWaitsForItsGatePastItsRecordGetsNoOtherAnswer` failed before the fix.

**Cost.** Such a repeat gets `answer_failed` when the record lapses, though its gate may be back soon after.
