# A certificate that 0.6.0 signed outlives its revoked token (open)

**Found by** the check of the upgrade, on real processes.

**How it shows.** A gate's token was removed, and every other node was upgraded. That gate still ran 21 of 72 requests, with no warning. It is the same if the token is removed after the upgrade.

**Cause.** Such a certificate names no token, and 0.6.0 kept no list of those that it signed or of the tokens that were removed.

**Why it has no fix.** The certificates of a revoked token and of one in force differ in nothing that could show it. The token's name in the roster is only a gate's own word, and routers give none.
So a node can refuse all such certificates or none, and a sound node differs from a revoked one only once it has renewed. A node of 0.6.0 does that every 30 to 60 minutes.

**The attempt** is commit 86e97b26, which was reverted. Any revocation also refused every certificate that names no token. During the 5 s of notice the leader announced a stage that no node has, as in a change of authority, which makes a node of 0.6.0 renew at once.
It ran on real processes: an upgraded controller and router, and four enrolled gates of 0.6.0, one with a token of its own. The table has the gates to which the router had links 57 s later.

| Case | Without it | With it |
|---|---|---|
| The token is removed after the upgrade | Not run | The three sound gates |
| The same, and a sound gate is paused for 12 s as that happens | All four | Two. The paused gate is shut out too |
| The token is removed before the upgrade | Not run | All four |

A gate that misses the notice is refused, so it gets no plan that could make it renew, and by reading it stays out until its hourly renewal. A token that 0.6.0 removed leaves nothing to revoke.
By reading, a controller of 0.6.0 that is still running would also sign new certificates that everyone refuses, for the six days that a revocation is listed.
Refusing them some hours after the upgrade would need every node to know when the last controller was upgraded, and would leave this bug for those hours.

It ends 72 hours after the controllers' upgrade. [A new authority](../../docs/runbook.md#replace-the-authority) ends it sooner.

**Test.** `TestARevocationShutsOutACertificateThat060Signed`, expected to fail. It requires that the certificate end after its 72 hours.
