# Faults of `connect`

**Found by** the check of 0.6.0's clients, on mock engines.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a balancer's timeout of 4 s, engines began one answer 27 times in 120 s | Each try that a router had worked on began the patience again | Only the first 504 does, and at most six tries of any kind between two tokens | `TestAnAnswerThatIsCutOffEachTimeIsNotRunAgainWithoutEnd` |
| A client that offered h2c got a 502 after 30 s, if routers had TLS | The proxy passed `Upgrade` on, which HTTP/2 refuses | It drops that header and `Connection` | `TestAClientThatOffersH2CIsServedByRoutersWithTLS` |
| A killed `connect` ended an HTTP/1.0 stream with an orderly close | Only routers asked the kernel for a reset | Both use `node.ResetOnClose` | `TestAKilledConnectResetsAnHTTP10Stream` |

**Cost.** An answer that is not streamed can now fail if a balancer gives it to two hung routers in a row.
