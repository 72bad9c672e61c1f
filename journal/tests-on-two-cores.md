# The tests on two cores

**Superseded** by [tests-on-fake-time](tests-on-fake-time.md). The lock that this entry describes now matters only with the tag `long`.

## The problem

On two cores, `go test -timeout 1h ./...` took 50 minutes, with 86 minutes of CPU, and five tests failed. go test runs two packages at once there, and each runs two tests at once.

| Test | Beside | What happened | With no other package |
|---|---|---|---|
| Two fleet drills | bench/affinity | Load generators sent 1 to 2% of requests late. In one drill routers suspended their links for delay, so no work left. In the other the giver had no answer to recover | Pass, with no late generator |
| Two dashboard tests | e2e/vllm | A step in the browser took over 60 s | Pass in 14 and 45 s, against 249 and 212 |
| vLLM's `TestTheMainJob` | e2e | Engines missed health checks and wrote about a token a second, so the awaited offer never came | Passes in 127 s, against 659 |

The neighbours are inferred from the logs' times. The drills lost, doubled and misrouted none of their 4,664 requests, and status said that the cuts were short.
`TestTheMainJob` stopped before it compares answers, so it shows nothing about them.

## What we chose

With under eight cores, the packages that run real nodes and the two that compute for minutes hold a lock in turn (internal/testlock).
The package that waits keeps go test's second slot, so on two cores nothing else starts meanwhile. Its reported time includes the wait.
e2e/vllm and e2e/vllm/answers then took 428 s together, where they had taken 772 and 459 s beside e2e.

Two fleet drills at once passed, but kept both cores 60 to 90% busy, against about 45% for one. That leaves a slower machine no slack, so with under four cores such a drill runs alone. We expect that to cost about four minutes.

## What we did not try

- `-p 1` in the README would leave a core idle through every package that mostly waits, and would not help whoever leaves it out.
- A low priority for virtual time, as in .ci/run, would not keep e2e and e2e/vllm apart.

With three to seven cores, compilers and packages that take no lock still run beside the holder. We did not measure that.
