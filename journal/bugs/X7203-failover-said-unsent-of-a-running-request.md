# A `Failover` said that a running request was not sent

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** A router was killed under a request on a kept connection. The only `Failover` had `Sent: false`, though engines began the request twice.

**Cause.** The request was sent again to the same router, and only that refused dial was reported.

**Fix.** `Sent` covers those repeats too.

**Test.** `TestAFailoverSaysThatARequestWasSentOnAConnectionThatThenBroke`.

**Cost.** None.
