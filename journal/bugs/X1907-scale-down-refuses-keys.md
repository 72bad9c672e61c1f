# X1907: stopping several gates at once refuses keys for up to a second (open)

**Found by** the check of the newest fixes to keys.

**How it showed.** At 40 new keys a second, 8 enrolled gates were scaled down at once. Going to 6, 4 and 2 refused 2, 6 and 20 keys, the last over 0.9 s. One at a time refused none of 447.

**Cause.** A gate stops voting as its hand-over begins, and leaves the roster only after it. A new request waits 0.2 s for proof.

**No fix was tried.** A longer wait for all would slow every true refusal. A resigned gate should reply that it is leaving, so that the request waits for the roster within its first token's target.

**Test.** `TestANewKeyWaitsWhileTwoOfItsRegistrarsHandOver` (`core/attempt`), expected to fail. Its gates only withhold their votes, so that fix must give them the reply.
