# Tests of single packages failed on a busy host

**Found by** running each package's tests over and over on oversubscribed cores, some with the process stopped for up to 0.4 s at random.

**How it showed, causes and fixes.** All were faults of the tests. The rates are from such runs, and far above an idle host's.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestAGateThatStartsInACutLeavesAClosedEngineIdleUntilItIsAsked` | 9 of 11 | The gate got its seat only after it had started. A probe in between took the engine to be open | It has the seat from the start |
| The tests of separate prefill, in `internal/serve/router` | 42 of 264 | On a clock four times as fast, an offer has 37 ms. A router passed over a worker that missed that, or took the host's delay for congestion | `layout.waitScale` slows the router's waits and has it excuse late replies. Gates keep the fast clock |
| `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets` | 12 of 28 | One of its thousands of requests met such a refusal | The same |
| The two tests of `outwaitText`, and `TestAnAnswerOutlastsEveryTimeout` | 5 in about 40 | Links were given up after 50 to 100 ms. A gate's own request could also begin the outage | The same, and only a client's run begins it |
| `TestARouterLearnsThatItsNetworkIsSlow` | 3 of 8 | A new delay counts as a queue until it holds within 3% for 2 s. The test also relied on that taking as long as a router's start | The delay is there from the start. A new test in package `reach` has the change of route |
| `TestARestartedEngineIsNotFlooded` | Hung once | A gate soon presumes that an unstreamed request has had its first token, and so let a fifth in | The requests stream, on the slow clock |
| `TestAnEngineThatRanOutOfMemoryGetsItsPlacesBackAfterARestart` | 1 of 12 | Four answers of 90 ms did not overlap | The answers do not end |
| `TestARouterTellsOfDelayInItsOwnPath` | 1 in about 600 | The report of an earlier hiccup passed for that of the test's delay | It waits for a report of that size |
| `TestABookmarkThatIsRemovedIsWrittenAgain` | 1 in about 100 | It removed a directory that the member was writing to | It waits until the member is idle |
| Any test that restarts a gate | About 1 restart in 200 | Another socket took the port meanwhile | Ports are held until the test ends. So are those of the servers that three tests of `resume` close and then call |

**Tests.** With what it checks taken out of the product, each of the named tests but the failover's and `TestAnAnswerOutlastsEveryTimeout` was seen to fail.

**What is left.** With ten or more tests to a core, a first token's 0.44 s can still run out on the fast clock, and routers in other tests can still refuse for congestion.
So `.ci/run` gives the packages that run nodes on the wall clock a step of their own.

**Cost.** About 10 s of one parallel test. The product is unchanged.
