# K3: a resume after the finish waited for its gate, or spoiled the key

**Found by** the check of the request path, as a lead.

**How it showed.** A client had the finish but not the closing counts, and resumed while the answer's gate was paused. It waited 30 s and got `answer_failed`.
With a private key, or as a later try, it started a run with no text, which took the answer's place and failed later repeats.

**Cause.** Such a request was treated as any other that needs the key's run.

**Fix.** It tries that run once. Failing that, it goes on with no key, and any gate closes the stream from the client's own event id.

**Test.** `TestAResumeAfterTheFinishNeedsNotItsGateAndLeavesTheAnswerAlone` (`serve/router`).

That check's other lead, a 422 that outlasts the key, did not show: see `TestAnotherBodyMayHaveAKeyOnceItsAnswerHasExpired` (`core/attempt`).
