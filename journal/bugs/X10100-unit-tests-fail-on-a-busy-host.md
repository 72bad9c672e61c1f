# Tests of single packages failed on a busy host

**Found by** running each package's tests over and over on oversubscribed cores, some with the process stopped for up to 0.4 s at random.

**How it showed, causes and fixes.** All were faults of the tests. The rates are from such runs, and far above an idle host's.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestAGateThatStartsInACutLeavesAClosedEngineIdleUntilItIsAsked` | 9 of 11 | The gate got its seat only after it had started. A probe in between took the engine to be open | It has the seat from the start |
| The tests of separate prefill, in `internal/serve/router` | 42 of 264 | On a clock four times as fast, an offer has 37 ms. A router passed over a worker that missed that, or took the host's delay for congestion | `layout.waitScale` slows the router's waits and has it excuse late replies. Gates keep the fast clock |
| `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets` | 12 of 28 | One of its thousands of requests met such a refusal | The same |
| The two tests of `outwaitText`, and `TestAnAnswerOutlastsEveryTimeout` | 5 in about 40 | Links were given up after 50 to 100 ms. A gate's own request could also begin the outage | The same, and only a client's run begins it. The first two run at 5 times real time in place of 20 |
| `TestASilentHeirHoldsUpNoHandOver` | 10 of 70 | An answer overflowed to the machine that the test then cut off | That machine's engine is down, so it is only an heir |
| `TestAnAbandonedRunKeepsItsPlaceUntilItStops` | 3 of 70 | Likely a late reply of the gate that counts the key's places. The engine also counted a run for a moment after its end | `waitScale`, and the gate's count |
| `TestARouterThatStartsBesideAFrozenGateServesKeysInTime` | 13 of 125 | The host's delay passed for congestion | Routers excuse the late replies of all gates but the frozen one |
| `TestReportsAreTakenInBetweenPlans` | 1 of 5, with stops of 1.5 s | It read a counter that is raised just after what it had waited for | It waits for the counter |
| `TestARouterLearnsThatItsNetworkIsSlow` | 3 of 8 | A new delay counts as a queue until it holds within 3% for 2 s. The test also relied on that taking as long as a router's start | The delay is there from the start. A new test in package `reach` has the change of route |
| `TestARestartedEngineIsNotFlooded` | Hung once | A gate soon presumes that an unstreamed request has had its first token, and so let a fifth in | The requests stream, on the slow clock |
| `TestAnEngineThatRanOutOfMemoryGetsItsPlacesBackAfterARestart` | 1 of 12 | Four answers of 90 ms did not overlap | The answers do not end |
| `TestARouterTellsOfDelayInItsOwnPath` | 1 in about 600 | The report of an earlier hiccup passed for that of the test's delay | It waits for a report of that size |
| `TestABookmarkThatIsRemovedIsWrittenAgain` | 1 in about 100 | It removed a directory that the member was writing to | It waits until the member is idle |
| Any test that restarts a gate | About 1 restart in 200 | Another socket took the port meanwhile | Ports are held until the test ends. So are those of the servers that three tests of `resume` close and then call |

**Tests.** With what it checks taken out of the product, each of these was seen to fail: the tests of the cut, `outwaitText`, the abandoned run, the slow network, the restarted engines, the router's own path and the bookmark.

**The second reader** broke the product in ways that five of the old tests caught and the new ones did not. Four were made strict again:
the long answer now lasts 65 s by the routers' clock, an engine has its places back within 8 s, the abandoned run is also counted at the engine, and a test in package `run` has the unstreamed requests.
What the test of the slow network lost, tests of `attempt` and `reach` catch.

**What is left.** With ten or more tests to a core, a first token's 0.44 s can still run out on the fast clock, and routers in other tests can still refuse for congestion.
So `.ci/run` gives the packages that run nodes on the wall clock a step of their own.
`TestSuccessorStartsWarmAndTheDeposedFallsSilent` failed once with stops of 1.5 s. Under heavy load so did `TestAReaderWithoutStreamUnsafeGetsNoFinishBeforeTheTableAcceptsIt` and `TestAWorkersContextsAreLeftOnceAReleaseHasFailed`. None of the three was traced.

**Cost.** Three parallel tests take 10 to 30 s longer. The product is unchanged.
