# X7016: replacing a join token could fail answers, or leave nodes shut out

- **Found by:** the check of LK6's fix, which made all four of these.
- **How it showed:**
  1. After a rotation by the manual, every unkeyed `stream_unsafe` answer in progress failed.
  2. A gate that got its new token before the controllers did, and was paused across the revocation, stayed shut out for minutes.
  3. A revoked node that missed the notice was refused, but stayed ready and never exited.
  4. Gates of 0.6.0 that had been given a new token file were shut out.
- **Cause:** Links were judged by the certificate of their handshake (1). A node learned of its revocation only from a plan, which a refused node never gets (2, 3). 0.6.0 reads its token only hourly (4).
- **Fix:** Routers shake hands again before links are closed, and a link is judged by the newest certificate for its key. A node that a trusted controller refuses renews at once, and exits if it cannot.
  **The fourth is not fixed,** and has a step in the changelog. Sparing nodes that say they are old would let a stolen one say so too.
- **Test:** `TestAnAnswerLeavesAGateWhoseTokenIsRevoked` and `TestANodeThatMissedItsRevocationLearnsOfItFromARefusal`, each seen to fail without its fix.
