# LK9: a gateway's tenants took the memory set aside for other keys

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** 1,500 tenants each had a request open at a router of 512 MiB. A high-priority key with nothing open was refused 20 times of 20.

**Cause.** The reserved quarter has 256 parts for a gateway, but any number of names could each draw one.

**Fix.** A budget lets 256 tenants of each gateway draw on that quarter at a time. Any number still use the rest.

**Test.** `TestNoNumberOfTenantsTakesThePartOfAnotherKeyOrGateway` (`base/budget`).

**Leads.** A gate is not told whose tenant a request is, and reserves parts for four callers. With a gateway at a router of 512 MiB, a part of the memory for waiting requests is less than one request.
