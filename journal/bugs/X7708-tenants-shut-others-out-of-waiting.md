# X7708: a gateway's tenants left another key no place to wait

**Found by** the second check of clients and connectors.

**How it showed.** With 1,100 waiting tenants at a router of 512 MiB, another key's only request got a 429.

**Cause.** Each tenant had a threshold of its own, so together they took all but the reserve. A key's part of that was 63 KiB, less than any request.

**Fix.** A gateway's tenants also have one threshold: they may hold 16 times what they leave free beside the reserve. So a crowd leaves other keys and gateways 4% of each budget, on top of their parts. A factor of 8 left a gateway 67%, under the 70% that `TestNoNumberOfTenantsTakesThePartOfAnotherKeyOrGateway` asks for. Larger parts for plain keys would have made tenants' parts smaller.

**Test.** `TestAGatewaysTenantsLeaveOthersRoomForRequestsLargerThanAPart` (`budget`), which failed without the fix.

**Cost.** One gateway's many tenants get 71% of a budget, beside their parts, where they had 75%. [X9104](X9104-tenants-shut-out-a-higher-tenant.md) has since left room for its higher ones.
