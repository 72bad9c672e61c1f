# X7712: a tenant's cache salt takes the largest body past the limit (open)

**Found by** the second check of clients and connectors.

**How it shows.** A tenant's request with `cache_salt` or `extra_key` gets a 413 if it is within 64 bytes of 16 MiB for each. No work starts.

**Cause.** The router replaces each salt with a hash of 64 digits, since a gate of 0.6.0 does not scope salts itself.

**Why it is open.** Each fix is worse while a router may have a gate of 0.6.0, and routers are upgraded first.

| Option | What it would do at such a gate |
|---|---|
| Let the link carry a larger body | The gate drops the stream as malformed, which a router cannot tell from a gate's failure |
| Leave the salt as it came, or shorten the hash | One tenant could reach another's cached prompts |

**Tried, and reverted** (commit "Try leaving a salt unhashed where its hash does not fit"). The test then passed. But for bodies 0 to 62 bytes under the limit, two tenants' salts reached the gate equal.
Nor can a shorter hash fit: a full body with a salt of one byte has room for under 256 values, which tenants would have to share.

It ends when `SaltedFor` is deleted, in the first release that need not work with 0.6.0.

**Test.** `TestATenantsLargestBodyCanHaveACacheSalt` (`chat`) is expected to fail.
