# `connect` hid a stream's error from Node clients

**Found by** the check of clients and connectors. Engines were simulated.

**How it showed.** Through `connect` the Vercel AI SDK reported a broken response, and directly the reason. A slow reader also lost text.

**Cause.** The transport ends a failed stream with an error event and then an error, on which the proxy aborted the connection.

**Fix.** The proxy ends the body after the error event, as a router does. Any other error still aborts, and the Go transport still returns one.

**Tests.** `TestTheProxyEndsAStreamAtItsErrorEvent`.

**Cost.** A client of `connect` must read error events, as a router's client must.
