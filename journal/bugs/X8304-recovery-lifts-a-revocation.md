# A recovery lifted the revocation of a join token

**Found by** a check of the operator's tools.

**How it showed.** A token was made after a backup, and revoked while its gate hung. After a recovery from that backup, the gate woke and ran 18 of 45 requests.

**Cause.** A controller lists a token only if it has known it, and nodes took each plan's list in place of their own.

**Fix.** Nodes tell the leader which tokens they refuse, and it lists each that it does not know. A node goes on refusing a token for 10 s after plans drop it. A gate saves its list, and tells it after a restart. It does not enforce that one, which may be long out of date.
A node cannot revoke a token that the leader has in force, and the leader learns at most 1,000.

**Test.** `TestARecoveryLiftsNoRevocationThatANodeKnowsOf`, which was seen to fail without the fix, `TestANodeRefusesATokenForAWhileAfterPlansDropIt` and `TestANodeCannotRevokeATokenThatIsInForce`.

**Cost.** A token that is put back is refused for 10 s more. A revocation is still lost if the credentials are restored too, or if every router has restarted and every gate has lost its directory.
