# Under `needs_recovery`, a revoked token's nodes went on serving

**Found by** reading.

**How it showed.** In a test of the feed, no gate, relay or router heard of a token that a restored controller had revoked.

**Cause.** Only plans carried the list, and restored controllers send none.

**Fix.** They sign and send the list by itself, and relays pass it on. A node only adds it to its own, since an old copy may lack later revocations. On real processes, a token's gates then exited 6 to 7 s after `keys remove`.

**Test.** `TestARestoredControllerStillRevokesTokens`, which was seen to fail without the fix.

**Cost.** One new kind of frame, which 0.6.0 skips. A token that is put back stays refused until `recover`.
