# Connectors lacked limits, or had too low a one

- **Found by:** the check of clients and connectors, as leads.
- **How it showed:** The shipped HAProxy gave an HTML 400 to two trace headers of 8 KiB, and nginx failed the same test. A Prometheus `query` reply of any size was read. A TLS handshake of `resume` with a frozen router kept its socket for good.
- **Cause:** Each used a default: the balancers' buffers, Prometheus's client, and a transport with no timeouts, whose dials outlive their requests.
- **Fix:** Both balancers take 64 KiB of headers. A query's reply has the 16 MB limit of other meters. A dial and a handshake each end after `Patience`.
- **Test:** `TestBehindHAProxy`, `TestBehindNginx`, `TestMeterOverHTTP` and `TestAHandshakeWithAFrozenRouterIsGivenUp`.
- **Cost:** HAProxy's buffers are 68 KiB in place of 16, and it uses up to two for each request.
