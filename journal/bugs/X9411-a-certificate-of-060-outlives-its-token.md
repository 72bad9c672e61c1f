# A certificate that 0.6.0 signed outlives its revoked token (open)

**Found by** the check of the upgrade, on real processes.

**How it shows.** A gate's token was removed, and every other node was upgraded. That gate still ran 21 of 72 requests, with no warning. It is the same if the token is removed after the upgrade.

**Cause.** Such a certificate names no token, and 0.6.0 kept no list of those that it signed or of the tokens that were removed.

**Why it has no fix.** None was built. The certificates of a revoked token and of one in force differ in nothing that could show it. The token's name in the roster is only a gate's own word, and routers give none.
So a node can refuse all such certificates or none. In a rolling upgrade, all is every enrolled node that has yet to restart or renew. Refusing them some hours later would need every node to know when the last controller was upgraded, and would leave this bug for those hours.
It ends 72 hours after the controllers' upgrade. [A new authority](../../docs/runbook.md#replace-the-authority) ends it sooner.

**Test.** `TestARevocationShutsOutACertificateThat060Signed`, expected to fail. It requires that the certificate end after its 72 hours.
