# An answer had 74 tokens for `max_tokens: 20`

**Found by** the check of the fixes to the request path.

**How it showed.** A model that always thinks, with tools on offer, failed over after a long URL.

**Cause.** The engine's cap is raised by the overlap's bytes, and the gate ends the call once the overlap is matched and the cap is met. But text labelled as reasoning was held until the finish, so nothing was matched before then. Another word was noticed just as late.

**Fix.** The overlap is matched in held text as it comes. At the cap, the held text is judged as at a `length` finish.

**Tests.** `TestAnOverlapInMislabelledTextIsMatchedAsItComes`, and a new kind of engine in the failover property test, "R1 on vLLM".

**Cost.** None.
