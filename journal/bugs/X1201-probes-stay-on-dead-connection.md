# `connect` failed an answer beside two healthy routers, on TLS

- **Found by:** the check of clients and connectors.
- **How it showed:** The client's connections were dropped in silence, as by a firewall. Ten seconds later its router was killed, and the answer ended in `answer_failed` after 30 s.
- **Cause:** Under HTTP/2 a probe that timed out cancelled only its stream. The dead connection got every later probe, and no try went there to close it.
- **Fix:** An unanswered probe closes its connection, unless a try shares it. Pings were rejected, since a caller may bring its own transport.
- **Test:** `TestAProbeLeavesADeadHTTP2Connection`.
- **Cost:** None.
