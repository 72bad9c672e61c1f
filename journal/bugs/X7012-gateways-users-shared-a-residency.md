# X7012: a gateway's users shared one residency at `connect`

- **Found by:** the second check of the clients and connectors. LK3's fix made it.
- **How it showed:** `connect` stood in front of real Traefik, whose users differed by Basic authentication. When home died, a tenant that was pinned at both sites had its prompt run in another area, in 3 of 3 runs.
- **Cause:** To make one key the same in either header, the client hashed only the secret that a router would read. A gateway may read any header, so all of its users had one entry.
- **Fix:** Both headers of a key count, unless they hold one plain key. A router's reply for a tenant also says `Vary: Ebbgate-Tenant`. If the client did not name that tenant itself, it keeps the terms by all of the request's headers, but for a list of impersonal ones. So cookies and private headers are covered too.
- **Test:** `TestAGatewaysUserLeavesOnlyOnItsOwnTerms`, seen to fail without the fix.
- **Cost:** In front of a gateway, a client that sends an unknown header with a new value each time never fails over.
