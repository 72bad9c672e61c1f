# X201: behind the shipped haproxy.cfg, half an answer ended cleanly for an HTTP/2 client

**Found by** the check of clients and connectors.

**How it showed.** When a router was killed, curl exited 0 with 96 of 400 tokens, and the OpenAI SDK over HTTP/2 raised nothing in 8 of 8 cut streams.

**Cause.** HAProxy takes HTTP/2 on any plain port, and 2.6 turns a chunked reply that is cut into a clean end of the stream. The config guarded only against HTTP/1.0.

**Fix.** It takes only HTTP/1.1 on the API's paths.

**Test.** `TestBehindHAProxy/HTTP/2_is_refused` (`e2e`).

**Cost.** A client that insists on HTTP/2 gets a 505 there. A `bind` with TLS needs `alpn http/1.1`.
