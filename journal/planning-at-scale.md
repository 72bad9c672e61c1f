# Planning for 50,000 instances

A plan took 60 to 100 ms at p99, against a goal of 50. We had guessed that the once-a-second outlook was the bulk, and meant to move it to another thread or run it on a sample.
Either would have changed decisions, or hidden work from the measurement.

A profile of a real leader said otherwise. The outlook was 13% of a plan. Over half was `pool.observe`, which only adds up a few numbers for each instance. It was waiting for memory:
a pool visits its instances in scattered order, they lay in the order of their machines, and each led to its own copy of a profile and to its last report. That was 400 ns an instance.

The figures are from single runs with 2,000 larger gates, on six cores of a busy machine. Its neighbours move them by several milliseconds.

| Each row adds to the last | Plan, mean (ms) | p99 bucket | Reports between plans (ms) | Both |
|---|---|---|---|---|
| Before | 39.8 | 100 | 14.1 | 53.9 |
| Instances in one array in the pool's order; like ones share a profile | 21.1 | 60 | 27.0 | 48.1 |
| Reports copied into a buffer for each machine; ages gathered once a plan, a byte each | 17.8 | 45 | 19.8 | 37.6 |
| All that a report touches in one cache line | 21.4 | 60 | 17.2 | 38.6 |

The first change made `observe` eleven times cheaper, but mostly moved the waiting: now a report's five instances were far apart. That is why the table has its last column.
The third cannot be told from noise in these runs; in the profile it took the waiting in `Gate` itself from 1.0 s to 0.4 s, and some of that came back in `learn`.
Last, forecasts read a ranked list of each instance's work, not the instances.

On a quiet machine, with all 10,000 gates, commits 93f30c4 and f1df313 ran in turn, three times each. The newer also has the mended [joining](feed.md).

| | 93f30c4 | f1df313 |
|---|---|---|
| Joined after (s) | never, 11.6, 37.2 (20 nodes at a time in each process) | 9.4, 10.0, 9.1 (nine tenths at once) |
| Plan, mean (ms) | 31.5, 36.6 | 13.1, 14.4, 14.6 |
| Plan, p99 bucket (ms) | 60, 100 | 30, 35, 35 |
| Reports between plans (ms a plan) | 19.1, 20.8 | 18.6, 18.6, 19.2 |
| Command on every node (s) | 0.14, **27.4** | 0.10, 0.10, 0.09 |
| Oldest plan with the leader paused (s) | 0.87, 0.90 | 0.79, **1.08**, 0.87 |

So the work fell, and none moved out of the measurement. No sum changed its order: virtual drills of `larkspur-peak`, `kill-machines` and `kill-leader` at scale 0.1 wrote the same files before and after, byte for byte.

Decoding reports is now the leader's largest cost, at a third of its time or more. It runs on other threads, so we left it.

One later run was stopped after 140 s, where the others took 115, and its output was lost. Its host had kept its processors waiting for 724 s in all, against 7 to 167 s
in the others. Six more runs on a quiet host all finished, and are the ones [below](#the-figures-of-020).

## The figures of 0.2.0

```sh
go run ./bench/controller --scale 10 --relays 8 --for 30s
go run ./bench/controller --scale 1 --relays 0 --cores 2 --crowd 2000 --for 10s
```

Three real controllers and their relays run as processes. Every gate and router has its own certificate and TLS stream; the engines are counters that
follow the plans. All of it shared one 32-core AMD EPYC virtual machine, and at ten times took over half of that. The table has the range over three runs at Larkspur's size
and six at ten times. Rows marked * are from five earlier runs, three of them just before the last change to how hubs pace callers.

| | Larkspur | 10 times, 8 relays |
|---|---|---|
| Gates; instances; routers | 1,000; 5,000; 40 | 10,000; 50,000; 400 |
| Reports a second | 5,200 | 52,000 |
| Planning, mean | 1.7 to 2.0 ms | 13 to 16 ms |
| Planning, p99 (its histogram bucket's upper edge) | 5 to 10 ms | 30 to 40 ms |
| The slowest plan, likewise | 5 to 10 ms | Up to 45 ms |
| Taking in reports between two plans, mean * | 1.6 to 1.9 ms | 19 to 20 ms |
| A command is acknowledged | 10 to 13 ms | 29 to 73 ms |
| It is on every gate and router | 31 to 46 ms | 86 to 138 ms |
| A plan | 2.1 KB | 11 KB |
| Leader | 0.15 cores, 48 MB | 0.7 cores, 233 to 242 MB |
| Each follower * | 520 streams, 0.2 cores, 70 MB, 6 MB/s | 1,040 streams, 0.7 to 0.8 cores, 310 to 480 MB, 60 MB/s |
| Each relay * | | 1,040 streams, 0.6 to 0.7 cores, 160 to 260 MB, 60 MB/s |
| Joining at once (at ten times, the last nine tenths) | 1.6 to 1.7 s | 8.5 to 11.6 s |
| Oldest plan meanwhile on the first 1,040 nodes * | 0.25 s | 0.46 to 0.79 s |
| Oldest plan while 2,000 more callers reach each controller at once | 0.29 to 0.42 s | |
| Whole again, after every controller and relay was paused for 5 s | 0.8 s | 2.9 to 4.3 s |
| Oldest plan on any node: a follower paused | 0.70 to 0.76 s | 0.68 to 0.75 s |
| The leader paused | 0.59 to 0.75 s | 0.76 to 0.97 s |
| The leader killed | 0.48 to 0.64 s | 0.59 to 0.90 s |
| Instances wrongly taken for silent in those three faults | 0 | 0 |

Planning (`ebbgate_controller_plan_seconds`) covers waiting for the planner, taking in the reports that are still waiting, planning, signing, and handing the plan to every stream.
It leaves out three things: decoding reports, on other threads; taking in reports every 20 ms between plans (`ebbgate_controller_absorb_seconds_total`, its own row above);
and encoding the planner's memory for a successor, after the plan has left. A voting controller lets its heap grow to about four times what is live, unless the environment sets `GOGC`.

### Each role's cost

| Role | Grows with | |
|---|---|---|
| Gate | The size of a plan | Checking and decoding one takes at most 0.17 ms at 5,000 instances and 0.8 ms at 50,000 |
| Router | Its own traffic and at most 1,000 gates; the size of a plan and its loads | Decoding a changed roster takes 5 ms (22 KB) at 5,000 instances and 48 ms (220 KB) at 50,000 |
| Follower, relay | Its streams times the size of a plan | Give it at least two cores. Add a relay for each 1,000 gates beyond the first 2,000 |
| Leader | Instances and running answers | One thread plans; reports are decoded on others |

The decoding figures are from `go test ./internal/control/feed -run xxx -bench Node`.

### What breaks first

1. **Moving a failed hub's nodes.** They must all shake hands with another within about half a second, or the planner takes them for silent until they have. A thousand just fit.
   Hubs pace their callers by their number of cores, so they need those cores to spare: on shared ones, a crowd can still cost an election.
2. **Plan bandwidth.** Every gate gets the whole plan, so that it can pass it to a router. The total is gates times instances: about 600 MB/s at ten times, shared among the relays.
3. **The planning thread.** With the reports, it works for about 0.7 ms a period for each 1,000 instances: 32 to 38 ms of every 200 at ten times. Its slowest plans take two to three times the mean,
   so in proportion p99 would pass 50 ms at 60,000 to 80,000 instances.

Ten times Larkspur has not been run on separate machines.

## The rebuilt planner, on separate machines

Plans took 75 to 100 ms at p99 on virtual machines, though the planner alone took 27 to 42 ms of CPU.

**The roofline is memory.** 50,000 instances are 6.4 MB, which no core's own cache holds. On a busy host a pass over them in order took 0.5 to 1 ms, however little it did, and one in ranked order about twice that.
A plan needs about five: observe, rank, lay out, record the roles, and status. It made a dozen, and three of them also fetched each instance's machine or its answers from elsewhere.
So the floor is about 5 ms, or 10 with the sort and the forecast. A plan's mean is now 17 to 25 ms. When neighbours took the memory's bandwidth, every part slowed by the same factor.

| Change | What it gained |
|---|---|
| Up to six answers lie in their instance | Ranking went from 22% of a plan to 16% |
| Lanes draw from a heap, and an instance's answers are gathered once for two horizons | Laying out went from 24% to 20% |
| Keepers are surveyed in `observe`, roles are recorded in one pass, and an instance knows that it is silent | Four passes fewer, and two that no longer visit machines. Not timed apart |
| The wait for the next plan is reckoned after reports are taken in, and ticks come closer as it nears. Settlement's counts run on another thread | Reports inside a plan went from 16 ms at p99 to 8 to 10. Plans had also come every 208 ms |
| Not kept: forecast 1,024 of a huge pool's instances, not 4,096 | p99 was 31 ms, against 41 to 45 on other hosts. But `larkspur-tenfold` overshot by 5.5%, against 2.8%, on one seed |
| Not tried: several threads | Decisions hold no locks, and sums would have to keep their order. A wait for the slowest core is what had slowed [a new leader](changing-leader-at-scale.md) |

Drills wrote the same histories before and after each change to the planner, byte for byte. On virtual machines p99 is now 41 and 45 ms, in two runs of about 390 plans with a command in each.
Over the next 200 s, with 15 faults, it was 40 and 41 ms. On one machine, the first two changes alone gave 49 ms.

We had guessed at the collector and at waiting for a core. In a calm spell a plan's CPU time was within 2% of its time by the clock.
