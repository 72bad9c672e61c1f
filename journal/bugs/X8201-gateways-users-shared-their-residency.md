# In front of a gateway, a pinned prompt could go to a fallback

**Found by** the check of clients and connectors (the first two cases, behind Traefik), and by reading (the rest).

**Cause.** The client guessed from a request's headers which tenant a gateway would choose, and no router said.

| How it showed | Fix |
|---|---|
| Home pinned a tenant in one session, and its other session's prompt left | Each response names its tenant or key in `Ebbgate-Caller`. The last word on that caller narrows all its sessions and tokens |
| A gateway chose tenants by the query | The query is part of what tells users apart |
| A gateway that gives its users ordinary API keys sent no `Vary`, so they shared one residency | A caller that is not the request's own secret shows that a gateway chose |
| A gateway's own 401 or 403 narrowed nothing | It pins that user, and voids what the secret's other users had been told |
| A fallback's gateway was asked with no user, and answered for another tenant | Once home's terms allow its area, it is asked with the request's headers and query, and no body |

**Test.** `TestAPromptLeavesOnlyOnTheLastWordOnItsGatewaysChoice` failed before the fix. So did the check's own two cases, which now pass.

**Cost.** A hash for each request. Behind a gateway that swaps keys, only a user that home has answered can use a fallback. Routers of 0.6.0 name no caller, so the first and third cases need home to be upgraded.
