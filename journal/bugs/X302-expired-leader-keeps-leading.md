# X302: a leader whose certificate ran out led for good

**Found by** the check of the operator's tools.

**How it showed.** Every node rejected its plans, but it kept the lead and acknowledged a cordon and a cut that no node heard of. Status blamed the gates.

**Cause.** Certificates are checked in handshakes, and Raft's connections stay open. A plan's signer is checked every time. Nothing but a metric read a node's own expiry.

**Fix.** A controller or relay hands over and exits 5 s before its certificate ends, and says why. Status names any node whose certificate file has under 30 days left.

**Test.** `TestAControllerWarnsAndStopsBeforeItsCertificateEnds` (`e2e`).

**Cost.** Status is `degraded` for those 30 days.
