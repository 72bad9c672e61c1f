# A tenant's repeat got a 422 after its gateway was renamed

**Found by** the check of clients and connectors after the first fixes of 0.7.0.

**How it showed.** An identical request with `cache_salt` was taken for another body.

**Cause.** The salt is hashed with the API key's name, and the digest was taken after that.

**Fix.** A caller's key takes the digest that its body has under its scope. That is the same as 0.6.0's unless the name has changed. Private keys have no scope, and a rename gives them new hashes anyway.

**Tests.** `TestABodysDigestFollowsItsScopeAndNotItsName`.

**Cost.** Such a body is parsed once more, while the scope differs from the name.
