# The audit did not know that a stopping gate passes its answers on

**Found by** the audit's `faults` plan, in 1 answer of 2,490. Its gate restarted cleanly, another gate was killed, and the client's repeat was told that the text was lost.

**Cause.** A finished answer is in one gate's memory, and a repeat gets an error if that gate dies. The audit allowed for the death only of the gate that had run it.
After a clean stop the answer is with an heir. That the killed gate was this one's heir is likely, but nothing recorded it.

**Fix.** That one error is also allowed if the last run's gate began a clean stop, and some gate was killed after that and before the error. The audit counts these apart.

**Test.** `TestAnAnswerIsLostWithItsHeirOnlyIfThatCanHaveHadIt`.

**Cost.** The audit does not know which gate is the heir. It would miss a failed handover that an unrelated kill follows within the same request.
