# A sound request got a final 400 from a dying engine

**Found by** the request-path check, on a mock.

**How it showed.** Older vLLM gives every error in a stream the code 400, also that of its own death. Each request that was queued on it got that 400, beside two healthy engines.

**Cause.** A 400 before any token ended the run at once, without the look at the engine that other errors get. A canary took such a 400 for a sign of health too.

**Fix.** A 400 inside a stream is blamed on the request only once the engine has shown that it still works. Otherwise the answer moves. Such a 400 fails a canary.

**Test.** `TestA400InAStreamIsTheRequestsFaultOnlyIfItsEngineLives`.

**Cost.** Such a rejection waits for a sign of work, at most one canary. A 400 that is the reply's own status, or that names the context, does not.
