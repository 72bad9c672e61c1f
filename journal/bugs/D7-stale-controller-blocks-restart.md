# One stale controller kept every healthy one from restarting

**Found by** the operator's check.

**How it showed.** After a recovery, one controller of five came back with its old data. It was kept out, but so was each healthy controller that restarted, until no leader was left.

**Cause.** A joining member gave up on any peer with another generation, format or list of members, and asked the leader to vouch only if a peer was silent.

**Fix.** A peer of another generation counts as one that was wiped. One with another format or other members counts as silent. The leader is asked to vouch whenever the answers are not enough.

**Test.** `TestAStaleMemberKeepsNoHealthyOneOut` in `control/ledger`.

**Cost.** None.
