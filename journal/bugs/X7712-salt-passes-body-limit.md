# X7712: a tenant's cache salt takes the largest body past the limit

**Found by** the second check of clients and connectors.

**How it shows.** A tenant's request with `cache_salt` or `extra_key` gets a 413 if it is within 64 bytes of 16 MiB for each. No work starts.

**Cause.** The router replaces each salt with a hash of 64 digits, since a gate of 0.6.0 does not scope salts itself.

**Why it stayed open in 0.7.0.** Each fix was worse while a router might have a gate of 0.6.0, and routers are upgraded first.

| Option | What it would do at such a gate |
|---|---|
| Let the link carry a larger body | The gate drops the stream as malformed, which a router cannot tell from a gate's failure |
| Leave the salt as it came, or shorten the hash | One tenant could reach another's cached prompts |

**Tried, and reverted** (commit "Try leaving a salt unhashed where its hash does not fit"). The test then passed. But for bodies 0 to 62 bytes under the limit, two tenants' salts reached the gate equal.
Nor can a shorter hash fit: a full body with a salt of one byte has room for under 256 values, which tenants would have to share.

**Fix.** No gate of 0.6.0 has to be served any more, so a router no longer rewrites the body. Each gate scopes the salts. Only the digest still hashes them as 0.7.0 did.

**Test.** The code that grew the body is gone, and its test with it. `TestATenantsCacheSaltsAreItsOwn` (`router`) shows that salts stay apart, and `TestATenantsDigestIsThatOfTheLastRelease` (`chat`) pins the digest.
