# A slow engine never finished its proof, and so took no moved answer

**Found by** the check of the fixes to the request path.

**How it showed.** Three healthy engines took 0.5 s to a first token. One stream broke, and ended in `answer_interrupted` after 21 s beside three idle engines. Each engine got probes without end.

**Cause.** The proof had grown to as many as 24 requests, all inside the health probe's 5 s, and each try began from nothing. A timeout left the proof open, and since X107 an open proof barred even a last resort.

**Fix.** Proofs run beside the probe, which waits only for a try that it starts and collects a late result later. A try has 30 s, and the next keeps every answer so far, which also helps an engine that refuses some requests. After 15 s an open proof no longer bars a last resort; routers give up at 20 s. Adapters' proofs had the same limit, and moved too.

A timeout for each request inside the probe was not enough: the engine's health would have gone unchecked for the whole proof.

**Tests.** `TestAnEngineWhoseProofOutlastsAProbeStillTakesMovedAnswers`, `TestAProofGoesOnFromWhereABusyEngineStoppedIt`, `TestAProofThatStaysOpenDoesNotBarALastResortForGood`.

**Cost.** An engine that is still unproved after 15 s writes a moved answer afresh, which fails if it samples other text.
