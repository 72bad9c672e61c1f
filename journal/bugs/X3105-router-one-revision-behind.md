# X3105: a router that missed a revision refuses keys with no leader (partly fixed)

**Found by** the second check of the fencing of rosters.

**How it showed.** One router was down while another restarted, and came back after the controllers had stopped. It refused 12 of 12 keys, and passed `/readyz/preferred`.

**Cause.** Gates vouch only for the latest revision, but call a roster stale only if the gates have changed.

**Fix.** A router that cannot show its roster to be the latest fails `/readyz/preferred`, so balancers send its clients to the others.

It still refuses. A gate cannot vouch for an earlier revision, since it may have missed one that dismissed that router, or a change that has since been settled.

Another router could [sign it a pass](../runs-and-origins.md#routers) for the later revision, if the roster kept that of its last change. That was not built, since the router would then vote by a roster that it has not seen.

Keys are also refused once every router has restarted in the outage. [No rule can serve them safely](../runs-and-origins.md#routers).

**Tests.** `TestARouterThatHasMissedARevisionIsNotPreferredWhileNobodyLeads`. `TestKeysAreServedWithNoControllerAtARouterThatMissedItsLastRoster` and `TestKeysAreServedWithNoControllerAfterEveryRouterRestarts` are expected to fail.
