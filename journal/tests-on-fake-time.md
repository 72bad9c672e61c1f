# The tests on fake time, and the tag `long`

## The problem

The README's test command took 67 minutes on two cores, and CI took 31 on 32. Ten minutes on two cores is 1,200 CPU-seconds, and a cold build of the
untagged tests alone took 560 of them. The routers' 339 tests ran on real sockets and the wall clock. They mostly slept, and they failed on a busy
host, so they had gained retries and excuses. And the 27 uses of `knownbug.Sometimes` could not fail.

All times below come from a shared host with a load average of 20 to 110 on 32 cores, so an idle machine should be quicker. Each is a single run.

## What each step gained

| Step | Before | After |
|---|--:|--:|
| The tag `long` on `e2e`, `lab/virtual`, `lab/study`, `lab/offer`, `lab/rival` and `bench/affinity` | About 4,300 CPU-s (the first two from 0.7.0's samples) | 0 |
| The routers' tests on fake time, all but five | About 17 minutes by the clock, and 240 CPU-s (0.7.0's sample) | 40 s on three cores, and 80 CPU-s with the build |
| The links' tests on fake time | 9 s by the clock | Under 1 s |
| OpenAI's SDK only under the tag | 140 CPU-s of compiling | 0 |
| `longtest.Only` on the slowest tests, and `longtest.Seeds` on the longest loops: `openadr` | 162 CPU-s | 48 |
| `api` | 48 | 28 |
| `keygroup` | 46 | 8 |
| `planner` | 79 | 56 |
| `cli`, `ledger`, `raftgroup`, `keytable`, `chat`, `dialect` and `enrol` together | 154 | 73 |
| `resume` | 130 s by the clock | 15 |
| Added: the golden runs, and one drill on real processes | 0 | 65 CPU-s, and 38 s by the clock |

`go test ./...` then took 8 minutes 45 s on two cores with an empty build cache, and 887 CPU-s. At c95c37ac, on a quieter host, it took 7 minutes 56 s and 853 CPU-s.
`go test -list` gave the same 3,206 names with the tag as it had before.

About half of what is left is compiling, linking and vetting. A sleeping package holds one of go test's two slots, and `feed`, `controller`, `resume`
and the smoke test sleep for two minutes in all. The first two are the next to move to fake time.

## A network in memory

Fake time stands still while a goroutine waits on a real socket. Package `sockettest` gives listeners and dialers in memory. A router takes any dialer.
A gate needed no change for that, since `socket.WithDial` already carried one in its context.

- **`net.Pipe` would not do.** It has no buffer, half-close or reset, and the product's fast paths need a connection that can spool and be polled. With
  a plain pipe the tests would have run the fallback paths only. So the connection is our own, and it uses the product's own spool.
  It is checked by `x/net/nettest`, and its ways of ending are compared with the kernel's.
- **No latency was a wrong first guess.** With none, 37 of the 339 tests failed or hung, and all took 437 CPU-s. In the one that I profiled, a gate sent
  canaries without end while time stood still. With 50 µs, 8 failed, and all took 121 CPU-s.
- **A mutex held during a call stops the clock.** Four of those eight waited on a `sync.Once` while an engine tokenized. That is now a channel, and
  the gate's other such lock is a `clock.Mutex`. A test that hangs and uses no CPU has met another. Two more tests dialled without the test's context,
  and two need the kernel.
- **Its ports are over 65,535.** So code that takes such an address to the real network fails at once, and reaches nothing.
- **The rig's waits read the registry every 5 ms,** so Go's and the process's collectors came out of it. That was not timed by itself.

Most tests moved by script, with one wrapping line. The rig lost `waitScale` and `ExcuseLateReplies`, which had slowed routers' clocks and hidden
late replies in nine places, and two loops that asked again after a refusal. `TestAnAnswerOutlastsEveryTimeout` now also requires a single run.
Eleven runs of the package on a loaded host had no failure. Fake time found no bug in the product.

Five tests stay on real sockets, for the kernel's own figures and partial writes. **The cost:** the others no longer meet the kernel's TCP, or read
its round trips and silences. `e2e` does. Fake time also fixes only the clock, and goroutines still run in any order.

## The SDK

The official client assembled the answers in nearly all of `chat`'s tests, so tagging them would have taken the package out of the default set.
A stand-in of 30 lines assembles them without the tag, and the SDK does with it. In `dialect`, `resume` and the simulated machine, the tests that use
the SDK are tagged.

## Not done

- **A ledger in memory for `api` and `openadr`.** Raft was not the main cost of the two slow tests that I profiled, and many slow ones are about
  leaders. The tag took 70% off `openadr` and costs CI no check.
- **A tenth of every loop.** Two of `attempt`'s storms require that rare paths were reached, and failed on a tenth of their seeds. Most other loops take
  under a second. So only eight loops are cut.

## Rates for known bugs

One run cannot fail on a rate: a bug that shows on one seed in five shows on any given seed too often to raise an alarm.

| Option | Runs for each check | Why not |
|---|---|---|
| A binomial budget over enough seeds to be able to fail | 3 to 24, always | A drill takes 1 to 130 CPU-s |
| One budget for the whole package | None extra | It names no bug, and one bug's rise hides in another's fall |
| **Stop at the first seed that breaks the streak** | Under 2 on average | Chosen. It fails on just the outcomes that the smallest budget would |

`Sometimes` now plays fresh seeds, and fails if they all show the bug, or none does, for a streak that chance gives less than once in 2,000 at each
end. The chance allows for the error of the measured rate. In 200,000 simulated bugs, each measured on 20 seeds, under one check in 1,000 failed.
Each test keeps its own seeds and its bounds on the bug's size.

**It is a weak check.** It sees a bug that has become the rule, or has gone. It will seldom see a rate double. The checks of shipped scenarios, which
have hundreds of runs, use `AtRate` and can.

| Showed on | Bugs and drills |
|---|---|
| 0 of 24 | X4801, F6, T3 as an overload begins, T6 with delayed racks, X4902 on groups |
| 1 to 5 | F5, T6 in brief stalls, X8503 |
| 8 to 15 | T3 between keys and with uneven density, F2, T6 for short chats and resold traffic, C5 at a large saving site, X8504, X4802 |
| 17 to 23 | X8502, T3 for agents, C5 at a small site, X4902 for workers' bursts |
| 24 | B4's lateness, X6301, X1004 in a long hold |
| Others | X4902 in `separate-prefill`, 15 of 16. FS1, 8 of 8. X1004's unsteady cuts, 20 of 88 shipped runs. F1, 18 of 24 in `called-site-cut-off` and 24 of 24 in `receiver-loses-power`. X7552, 17 of 60, is 0.7.0's figure from real processes |

None became `Expect`. Only X7552 was on the wall clock, and after 24 of 24 the next seed still fails to show a bug about one time in 26.

## CI

Its steps ran one after another, so that real nodes had idle cores. Four changes shorten that:

- The packages that only compute, now with the routers' tests, run beside the virtual drills and the linters.
- The Kubernetes test, which took 526 s and mostly waits, gets a third of the cores, beside the other real nodes.
- Eight virtual tests had parallel subtests but were not parallel themselves, so the whole package waited on each in turn.
- The shipped scenarios were sorted longest first, but Go starts parallel subtests in roughly reverse order, so the longest began last. The sort is now reversed.

These were not timed on an idle host. In the first run, beside other work and before the last change, the virtual drills took 1,300 s and about 200 CPU-minutes.
They ended with minutes in which few cores were busy. The drills are the critical path: 200 CPU-minutes is over 6 minutes on 32 cores, and the checks of rates add an estimated 20 more.

| Stage of that run | Seconds |
|---|--:|
| Virtual drills, with the linters, the race detector and the computing packages beside them | 1,334 |
| Real nodes, which is all `e2e`, with Kubernetes (454 s) beside it | 545 |
| vLLM, which is all `e2e/vllm/prefill` | 283 |
| All | 2,162 |

That is 36 minutes, so **the aim of 20 is not shown.** If the drills take 8 to 10 minutes on an idle host, the whole takes 22 to 24.
The next gains are in `e2e`, which runs eight tests at a time on about a third of the cores, and in the long tail of `e2e/vllm/prefill`.

### On eight cores

CI's host then shrank to eight cores and 90 minutes. The long drills in virtual time take about six core-hours, which is 45 minutes there, and everything else would have taken about 80.

| Option | Result |
|---|---|
| Leave it | Two tests of real nodes ran at once, and had not ended after 24 minutes. Their nodes used 0.64 of a core each |
| **Four at once** | They take 17 minutes, and passed beside a load average of 20 at a lower priority. In a second run, one fleet sent almost nothing away, as starved routers do. So a fleet now takes two of the four turns |
| Fewer seeds or smaller fleets for the drills | Not tried, since it would weaken them |
| **`.ci/drills`, on a host with 32 cores** | A smaller host runs only their quick set and the golden runs. Those show any change to what nodes decide, which is the sign to run the drills |

The first run on a slow host also found a real fault. A gate was ready before its engine's parsers had been tried, and gave two spoilt tool calls.
