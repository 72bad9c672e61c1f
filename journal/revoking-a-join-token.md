# Revoking a join token

**The problem.** A revoked token's nodes saw prompts and API keys until their certificates ended, up to 72 hours later ([LK6](bugs/LK6-a-new-authority-kept-an-enrolled-node.md)). A node that has been stolen will not stop by itself, so the others must refuse it.

| Option | Why not, or why |
|---|---|
| Reorder the runbook's steps | Tried first. It shuts the node out only after a change of authority, which is three restarts of every node |
| Short certificates | Their lifetime is also how long a site outlasts its controllers. Minutes would turn an outage of the controllers into one of the site |
| Plans list the tokens in force | A controller with an old copy of the credentials would shut out every node of a newer token as soon as it led |
| A list in the ledger | It needs a quorum and a new entry. The leader still could not tell an old file from a removal |
| **Plans list the tokens that the leader has known and no longer has** | Chosen. An old file has never had the newer token, so it revokes nothing |

Only the first and the last were built.

**How it works.** A certificate carries a digest of its token's hash. Each controller keeps the tokens that it has known in a small file, so it notices a removal that is made while it is down. It also takes the leader's list, so a new disk learns it. Peers ask for the list, since a router's certificate opens their ports too. No list can revoke a token that is in the controller's own credentials.

**Rotation must stay safe.** In 0.6.0 one could put a new token in `--join-token-file` and remove the old one at once. So a node now renews as soon as its file changes, and a revocation gives 5 s of notice. The first version then closed every link that showed the old certificate, which [failed answers](bugs/X7016-rotating-a-join-token.md) that cannot move. A router now shakes hands with each gate again, and a link stays if its key has a good certificate.

**What is left.** A leader whose credentials still have the token lifts the revocation, as it would also enrol new nodes with it; status warns when credentials differ. One whose credentials are rolled back revokes the newer tokens that it has known. A certificate that 0.6.0 signed names no token, and so lasts its 72 hours. If every controller loses its disk, the list is lost.
