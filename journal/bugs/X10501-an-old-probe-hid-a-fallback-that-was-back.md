# X10501: an old probe hid a fallback that was back

**Found by** a search for [X10500](X10500-a-fresh-probe-kept-a-request-at-a-dead-home.md)'s mistake elsewhere.

**How it showed.** A request found both sites down, and both came back. When home's router was later killed, the next request got an immediate 503, "no fallback that is up": 4 of 4 runs on separate processes, and 0 of 4 on 0.6.0.

**Cause.** Nothing probes a fallback while home serves, so its last verdict can be of any age. `chooseSite` only had it probed in the background, and a new request has no later round. 0.6.0 escaped this case by chance: its first request after the outage still took home to be down, and so had the fallback probed.

**Fix.** A new request waits for a probe of a fallback that was last found down over 4.5 s ago, as it already did for home. None of 4 runs failed.

**Test.** `TestANewRequestFindsAFallbackThatCameBackInAQuietSpell` was seen to fail without the fix.

**Cost.** If that fallback is still silent, the first requests after a quiet spell wait 0.6 s for the probe, as for one that was never probed. A broken answer does not wait.
