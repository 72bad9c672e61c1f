# X3603: after a rolling restart, a free key got a 422, or was late

**Found by** the check of keys and kept answers, on real processes.

**How it showed.** Three gates restarted in turn. At 126 s, 24 of 24 keys got `idempotency_key_reused` with another body, and a first token at 1.3 s with the same one.

**Cause.** A memo outlives its seal by a minute. Its run's gate had restarted, and so called the run lost, not expired. The registrars had only just heard of it, so the request waited for its readers, and any wait for another body's run was a 422.

**Fix.** A registrar forgets a run once its seal has lapsed, and does not pass it on. And a request gets that 422 only if a registrar knows of a reader to wait for.

**Test.** `TestAKeyIsFreeOnceItsSealHasLapsedThoughItsRegistrarsHaveRestarted` (`core/attempt`).

**Cost.** None.
