# CK4: the documents of 0.6.0 disagreed in 15 places

**Found by** the listing of its promises. **Cause.** Each feature's page stated its own limit, and the guarantees were not read again.

**Fix.** The stronger promise stands. Where the code does not keep it, that is a known issue with a test. `TestTheKnownIssuesNameEveryTestThatIsExpectedToFail` holds that page to the tests; nothing tests the rest.

| | The two statements | Outcome |
|---|---|---|
| D1 | Targets always hold; they have exceptions | The README no longer says "always", and lists the bugs |
| D2 | A site with room refuses nobody; some are refused | The promise stands. T2, T3, T5 and X4901 are known issues |
| D3 | A feed's ceiling closes no workers; it caps them | It caps them, and the other sentence is gone |
| D4 | A command ends with no controller; a feed's ceiling does not | [Fixed in part](X8001-feeds-ceiling-outlasts-its-end-with-no-controller.md), and otherwise known |
| D5 | `holding` needs a meter; engines alone will do | Status gives its `evidence`. A meter that works must agree |
| D6 | `delivered_kw` is proven; it is a promise | It is the proven cut, less a margin in a short cut's first 30 s. Both pages say so |
| D7 | A cut call ends with `length`; it keeps the engine's reason | It ends with `length` (WA4) |
| D8 | A slow reader delays nobody; it can | The promise stands, and X1704 is known |
| D9 | Tokens wait up to 144 ms; up to 50 | One page gives both figures, and when each holds |
| D10 | A failure costs 3 s; a stall up to 10 | The promise stands, and T4 and T6 are known |
| D11 | A lost answer's repeat gets an error; it runs again | It runs again only if nobody got the first. The guarantees say so |
| D12 | A rolling restart costs no request; a stopping router gives 503 | Both pages name the clients for which it is free |
| D13 | No request takes an engine out; two can die under one | A request that crashes engines is stopped after two (CR3). The first sentence is now about engines that still work |
| D14 | No hash goes to a controller; some do | Affinity sends none, and the page says only that |
| D15 | No bug gives a wrong answer; some do | The README and the known issues list them first |
