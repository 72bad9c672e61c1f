# X3205: requests that no engine got waited 20 s for a dead pool

- **Found by:** the second check of the fixes to the request path.
- **How it showed:** Twelve requests at a time met four dead engines. 5 to 8 of 144 were held, where each should get a 503.
- **Cause:** A request that had left a dead engine was withdrawn only if its very next search found the pool down. After any other refusal it waited as an owed answer does.
- **Fix:** It is withdrawn whenever a later search finds the pool down, unless work has begun or its client has been sent something.
- **Test:** `TestARequestThatNoEngineGotIsRefusedOnceItsPoolProvesDead`.
- **Cost:** None known.

A lead from the same check, that progress never resets the count of broken streams, is no bug. New text resets it, as `TestHowOftenARequestRunsWhenEveryEngineFailsIt` shows with 20 breaks.
Output that is held back does not: it is lost with its run, so a request that always breaks there would never end.
