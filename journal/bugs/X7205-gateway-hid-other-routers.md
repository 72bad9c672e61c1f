# Behind a gateway, `connect` tried no other router

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** One of two routers stopped, and 8 of 24 waiting jobs ended in its 503.

**Cause.** A round of routers ended when each address had missed once.

**Fix.** With no fallback, a site's only address is tried three times if a router says that it is busy or unavailable. That left 2 of 24, so up to 16 refusals of a router that stops do not count.

**Test.** `TestTheOnlyAddressIsTriedAgainAfterARouterBehindItRefuses`.

**Cost.** A site of one router gets each such request three times.
