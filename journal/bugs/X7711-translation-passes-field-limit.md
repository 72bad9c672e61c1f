# X7711: a translation took a request past the limit on fields

**Found by** the second check of clients and connectors.

**How it showed.** A Messages request with 256 fields got a 400.

**Cause.** Its translation to chat adds a few, and the fields were counted again.

**Fix.** The client's own body is held to 256. A translation, and any body that a router has passed on, may have 32 more.

**Test.** `TestTheFieldsThatATranslationAddsDoNotCountAgainstItsClient` (`dialect`), which failed without the fix.

**Cost.** None. A gate or peer of 0.6.0 still rejects such a request.
