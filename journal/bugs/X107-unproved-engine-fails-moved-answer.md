# Answers that moved to a just-restarted engine failed

**Found by** the check of the core under faults.

**How it showed.** Engines passed `/health` a moment before they took requests, and then another machine died. Its 4 answers ended at once in "the engine cannot continue an answer", on idle engines that could.

**Cause.** A proof that met a 503 counted as a failed one until the next, up to 5 s later. Meanwhile the engine took moved answers as a last resort, and wrote them afresh.

**Fix.** An engine whose proof is still open takes no moved answer, so the router keeps looking, and the proof is tried at each probe. Three errors that are not refusals count as a failed proof, since some engines give a 500 for what their template cannot do.

**Test.** `TestAMovedAnswerWaitsForAnEngineThatIsNotYetProved`.

**Cost.** A moved answer may wait up to a second longer for such an engine.
