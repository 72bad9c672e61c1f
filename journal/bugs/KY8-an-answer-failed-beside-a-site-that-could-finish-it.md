# KY8: an answer failed beside a site that could finish it

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** A private key's repeat could not find its run at a peer. A broken answer stalled for over a minute at a fallback with another revision. `connect` never went back to a site that had once said 503.
- **Cause:** A peer kept only the runs of callers' keys. Each router of a fallback waited 20 s for weights that its site lacked, and the client tried them all. The list of passed sites was never cleared.
- **Fix:** A forward carries a hash of a private key and its body, under which the peer keeps the run. An answer that no new run could carry on asks its peers for the run in its handle. A router whose pool has only other weights tells a resuming client so at once, and the client takes that, or the end of the 20 s, as the whole site's word. It clears its list on progress, and after a round with nowhere to go.
- **Test:** `TestAPrivateKeyFindsItsRunAtAPeerAfterItsRouterDies`, `TestASiteWithAnotherRevisionGivesAResumedAnswerBackAtOnce`, `TestAnAnswerLeavesASiteThatHasNoInstanceForIt` and `TestAnAnswerComesBackToAHomeSiteThatHadNoEngines`. The first try skipped handles that named a gate of the home site, and failed because sites share gate names.
- **Cost:** A private key's run now goes on at a peer for a while after its client leaves, as it does at home. Virtual time does not model that. An answer whose whole home pool dies still waits 20 s before it goes to a fallback.
