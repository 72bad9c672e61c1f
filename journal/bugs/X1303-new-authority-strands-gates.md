# Replacing the authority took every enrolled gate off the site

**Found by.** The check of the operator's tools.

**How it showed.** After the runbook's three changes, with gates left running, no gate reported and every request got a 503.

**Cause.** Each renewal checked only the pin that the gate started with. Nothing made a gate renew when the controllers gained or dropped an authority.

**Fix.** Each plan carries a digest of its signer's issuer and authorities. A gate whose own differs renews within 2 s, at a controller that has the leader's, and status names it until it has. Its pin follows what it adopts, so a dropped authority no longer counts, nor do the signers that it had checked.

**Not chosen.** Learning from the last handshake. That may be with a controller that is a step behind and then restarts unseen. It also tells nothing to a gate on a detour, and would let a relay add an authority.

**Tests.** enrol `TestAGateFollowsEachStepOfAChangeOfAuthorityOnItsFirstPin`, e2e `TestAGateOnADetourRenewsWhenTheSiteGainsAnAuthority`. On real processes the three changes lost none of 129 requests.

**Cost.** About 11 bytes in each plan. While controllers differ, each change of leader has every enrolled gate renew.
