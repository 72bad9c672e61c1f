# `count_tokens` failed beside a live router

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** With one of two routers dead, up to 9 of 16 first counts got a 503 through `connect`.

**Cause.** A POST that asks for no answer was never tried twice, even if no connection had been made.

**Fix.** A count is a read. Any request that was never sent goes on to another router.

**Tests.** `TestOnlyWhatIsSafeToRepeatOrWasNeverSentGoesToAnotherRouter`.

**Cost.** None.
