# X10009: a new request waited for each silent fallback in turn (fixed)

- **Found by:** the check of X10501's fix, which made it.
- **How it showed:** With home dead, two fallbacks frozen and a third serving, each request after a quiet spell took 1.24 s in place of 0.04. A key that may not leave waited as long for its 503.
- **Cause:** Each fallback that had been found down was probed again before the next was considered, and before the key's residency was.
- **Fix:** They are probed only if the request may leave and no other site can take it, and then all at once.
- **Test:** `TestSilentFallbacksCostNoTimeToARequestThatHasNoUseForThem`, seen to fail without the fix.
- **Cost:** A later fallback that is known to be up goes before an earlier one that has come back unseen.
