# X103: one broken link gave a key a second answer

**Found by** the check of the core under faults.

**How it showed.** One router had been cut off from one gate for 30 s. Every key that had just run on that gate ran again there.

**Cause.** The router's own 30 s without a reply counted as proof that the run was lost.

**Fix.** A sealed answer is never run again for another client. The repeat gets `answer_interrupted`, since another router may reach the gate.

**Tests.** `TestARepeatWaitsForTheSilentGateOfAFinishedAnswerAndNeverRunsAnew`.

**Cost.** None.
