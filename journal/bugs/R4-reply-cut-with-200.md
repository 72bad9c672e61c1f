# A large reply was cut, with status 200

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** 176 MB of embeddings came through `connect` as 128 MiB and a 200. Nothing had failed.

**Cause.** The client read through a limit of its own, half of the gate's, and that reader ends cleanly.

**Fix.** Client and gate share one limit. Passing it is `answer_failed`, and no other router is asked, since each would send the same. That also holds for a stream event past its limit. A JSON reply of undeclared length must parse, or it is asked for again: a proxy can end half of one cleanly.

**Tests.** `TestALargeReplyIsWholeOrAnError`, `TestHalfAReplyThatEndsCleanlyIsAskedForAgain`.

**Cost.** The client can hold 256 MiB for a reply, and scans one of undeclared length once.
