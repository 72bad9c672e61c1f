# K7: a key's owner got a 422 after somebody had misused the key

**Found by** the request-path check.

**How it showed.** After one gate restarted and a wrong body was sent, 5 to 8 of 30 right repeats got `idempotency_key_reused`.

**Cause.** The empty registrar stored the wrong body's reservation, and later requests judged by that pointer without asking whether it had ever run.

**Fix.** A 422 needs a seal, the word of the run's gate, or a reader of that run. A dropped reservation is withdrawn.

**Tests.** `TestAnotherBodyLeavesNothingBehindAtARegistrarThatHasRestarted`.

**Cost.** A 422 for a running answer takes one more round trip.
