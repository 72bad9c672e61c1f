# X10200: tests of real nodes that could fail by chance

**Found by** running the packages under `e2e` again and again on seven cores, some of the time with every process paused for 1.5 s, and by reading them.
One more failure was the product's: [X10201](X10201-a-token-that-the-leader-never-knew.md).

| How it showed | Cause | Fix |
|---|---|---|
| `TestACutIsDeliveredBySendingWorkAwayWhereKeysAllow` failed 2 runs of 2 beside four vLLMs. No request was lost, and status said that the cut was short | Routers that wait for a core suspend their links to other sites, as they should. CI ran this test among its package's first, beside the compiler, every other package and some thirty vLLMs | `.ci/run` runs the drills in virtual time beside the linters and the race detector. Then come, in turn, the packages that compute, those that run nodes on the wall clock beside the audits, `e2e/vllm` with a quarter as many tests at once as cores, and Kubernetes |
| A vLLM lost its port, and its test waited for ten minutes | `launch.py` chose a free port seconds before vLLM bound it, so another engine could choose the same | It holds the port with a socket that does not listen, as in [F5](F5-test-port-taken.md) |
| `TestAMoveKeepsEveryFieldOfVLLM` got "no instance of this model can be reached" beside a stall | `askSite` allowed for one stall in a request, and looked for it before the kernel can have counted it | It looks for 1 s longer. It still asks only once more: a second reader found further tries looser (eabc3e3e), so they were taken out |
| `TestAMoveKeepsEveryFieldOfLlamaCpp` had a transport error | A POST met a pooled connection that the engine was closing. The first fix emptied a pool that all tests share, and left the tap's own calls at risk | `call` and the tap give each POST a new connection, and the tests of vLLM pool none |
| Not seen: `TestEnrolledGatesThatStartUnderRestoredControllersBecomeReady` | It gave routers 2 s to save the plan that shows the restore | It waits until they have |

A gate that was paused for 1.5 or 3 s caused refusals only while it was paused, and none of those requests reached the engine. A paused router or controller caused none.

**Cost.** The steps would take about 45 minutes if none overlapped. A plain `go test ./...` on many cores still runs these packages side by side.
