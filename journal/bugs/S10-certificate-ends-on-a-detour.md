# An enrolled gate's certificate ran out on a detour

**Found by.** The reading of the journal.

**How it showed.** A gate that reached no voting controller for 72 hours finished its answers and exited, though it was serving by way of a router.

**Cause.** Renewal is a TLS exchange with a controller. A detour carried signed reports toward the leader and plans back, and no reply to one node.

**Fix.** When no controller answers, the same exchange goes through a tunnel of notes. Carriers cannot read it, and dial only their own voters. Each holds at most 64 tunnels, for 10 s. A longer lifetime would only have kept a revoked token's gates longer.

**Tests.** enrol `TestAGateOnADetourKeepsItsCertificate`, feed `TestAGateReachesAVoterByWayOfARouterThatIsCutOffToo` and `TestANeighbourCanOpenOnlySoManyTunnels`, e2e `TestAGateOnADetourRenewsWhenTheSiteGainsAnAuthority`.

**Cost.** A gate first waits up to 8 s for each controller. Its first enrolment still needs one directly, since no router takes a link from a gate with no certificate.
