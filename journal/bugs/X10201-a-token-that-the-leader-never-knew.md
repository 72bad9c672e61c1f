# X10201: a join token that the leader never knew could not be revoked

**Found by** repeated runs of `e2e`, in which `TestAnAnswerLeavesAGateWhoseTokenIsRevoked` failed once.

**How it showed.** A gate enrolled at a follower, and its token was removed under a second after it was made. The gate went on serving, where the manual promises that it is shut out within 10 s.
The same happens, however long the token lasts, if it is never copied to the leader's `credentials.yaml`. On real processes such a gate was still in after 25 s, in 2 runs of 2. With the fix it was out in 2.4 and 3.2 s.

**Cause.** A controller lists a token as revoked only if it has known it, and plans carry only the leader's list. Gates and routers told the leader their lists, and followers did not.
The controller that signed could miss the token too, since it looked at its credentials only twice a second.

**Fix.** Followers and relays send their lists up in the field that nodes use. A controller notes a token before it signs for it. The leader still takes nobody's word against a token that it has in force.

**Test.** `TestTheLeaderHearsOfATokenThatOnlyAFollowerHasKnown` and `TestATokenThatLastsOnlyForOneEnrolmentIsRevoked`. Both were seen to fail without the fix.

**Cost.** No format changed. If a follower gets its old credentials back before the leader has a new token, that counts as the token's removal. Its sound nodes are then refused until the leader has the file, and status does not say why. The fix's tester showed that.
