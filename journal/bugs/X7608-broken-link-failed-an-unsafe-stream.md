# One broken link failed keyed `stream_unsafe` answers

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** One router's link to a sound gate was reset for 1.5 s or silent for 5 s, and nearly every such answer on it got `answer_failed`.

**Cause.** The router gave the run up after its redials, or at once for silence, though no other run could go on from there.

**Fix.** The router asks that gate again for up to 10 s, if the last plan has it at work, or if it is silent and so may only be paused. A client that resumes is sent to another router after 1 s. A first try let each attach wait 2 s, and 3 of 24 answers on a silent link still failed. A peer's router does the same for its own link.

**Test.** `TestAnAnswerThatCannotMoveOutlivesABrokenLinkToASoundGate`, `TestAnAnswerThatCannotMoveOutlivesABrokenLinkAtAPeerOrWithNoController` and `TestAnAnswerThatCannotMoveOutlivesAPauseOfItsGate` failed before their fixes.

**Cost.** If the gate has died, the error comes up to about 2 s later, or 10 s if it is silent or no controller is up.
