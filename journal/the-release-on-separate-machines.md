# The release on separate machines

These are the last runs of 0.8.0, at f6468681 (and for the last, with one mend to the simulator), with 1,000 real gates, 40 routers and simulated accelerators. [The earlier entry](placement-on-separate-machines.md) has the questions, the scenarios and the runs before.
The machines were virtual, with a tunnel for a network, and their speeds differ by up to a factor of two. We left out the 5 of 123 that lost most time in a probe of 6 s. The 68 of the unit's runs were quieter than any before, so those do not show what [pacing pings](a-flood-of-pings.md) gave.

**One run of seven passed:** Larkspur's first. Nothing was lost in any. The first two runs of agents failed badly, since [their simulated tier paused](#was-it-the-simulated-tier). A third, with that mended, was firm with nobody late.

## The unit and Larkspur

Each is called for 90% of its offer, and then loses its leader, its busiest router and a rack.

| | A unit | Again | In virtual time | Larkspur | Again | In virtual time | Goal |
|---|---|---|---|---|---|---|---|
| Machines, cores | 68, 528 | The same | | 68, 528 | 50, 384 | | |
| Offer; command, kW | 1,614; 1,453 | 1,624; 1,462 | 1,619; 1,457 | 1,619; 1,457 | **1,494**; 1,344 | 1,603; 1,443 | Within 5% |
| Cut from 30 s: mean, least | 1,485, 1,353 | 1,496, 1,397 | 1,489, 1,383 | 1,477, 1,469 | 1,389, 1,363 | 1,462, 1,447 | |
| Firm; honest | Yes | Yes | Yes | Yes | Yes | Yes | Yes |
| Steady | **No** | **No** | **No** | Yes | **No** | Yes | Yes |
| Round trips; gates asked, in the cut | 1.19; 1.75 | 1.17; 1.64 | 1.13; 1.52 | 1.04; 1.17 | 1.08; 1.22 | 1.03; 1.18 | 1.3; 2.5 |
| Lost; ran twice | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; **62** | 0; 0 | 0 |
| Refused | **6** | **11** | 0 | 0 | **364** | 0 | 0 |
| Late with no stall seen, less unavoidable gaps | **28** | **15** | 0 | 0 | **26** | 0 | 0 |
| Late beside a stall | 14 | 5 | | 0 | **1,389** | | |
| Punctual requests that met a stall | 2.7% | 4.2% | | 0.3% | **15.5%** | | At most 15% |
| Unavoidable gaps; the worst, s over its reading | 20; **0.63** | 8; **0.63** | 16; 0.33 | 0 | 0 | 0 | 0.5 |

- **Larkspur passed once,** and is the first run at full size that has. Its hosts stalled in 3 of their 16,436 seconds.
- **Its second run had other hosts,** and fewer, with three or four routers on each. They stalled in 384 seconds, which is too many to judge lateness. A host of 40 gates lost 5 of its 8 cores throughout, another 3.4, and two hosts of routers 2.5 and 3.6.
  The three second runs that the scorer lists all moved at 27 s, just after that gate host's echo had taken 0.5 s. The cut was unsteady only by being 0.6% too deep. No host was flooded: none had an echo of over 0.52 s.
- **The unit is firm and honest, and still not steady through the rack.** [Nor is it in virtual time](a-rack-and-the-steady-band.md).
- **Of its 17 refusals,** 11 had been [kept too long](a-stalling-gate.md#the-refusals-that-remain), and six met full backlogs at three of the busiest routers in a row. One of the 11 was a prompt of 92,000 tokens, which met 24 declines just after the rack died.
- **Its late requests with no stall seen** came mostly through routers 17, 21 and 36, which also turned 8 of those 11 away. They lost about 0.35 s between client and router, while the hosts' probes saw echoes of 10 ms. We did not trace that. The six that the scorer lists were late by at most 0.08 s.

## A unit of agents

`agent_trace.py --no-flex --tier shared` has 2,300 instances, and is called for 90% of its offer, with no fault. A shared tier does span hosts: one process, on the meter's host, simulates it for all, and every request that lacks blocks waits for that process's reply.

| | First run | In virtual time | Second run | In virtual time |
|---|---|---|---|---|
| Called at; held for, s | 600; 95 | | 300; 45 | |
| Machines, cores | 50, 384 | | 50, 388 | |
| Offer; command, kW | **528**; 475 | 947; 853 | **792**; 713 | 872; 785 |
| Cut from 30 s: mean, least | 588, 566 | 931, 901 | 795, 618 | 909, 896 |
| Firm; steady; honest | Yes; no; **no** | Yes; no; yes | **No**; no; **no** | Yes; no; yes |
| Requests | 360,010 | | 169,428 | |
| Lost; started twice | 0; **1,248** | 0; 0 | 0; **1,040** | 0; 0 |
| Refused | **27** | 0 | **3** | 0 |
| Late with no stall seen; with one | **1,159**; 87 | 0 | **1,016**; 0 | 0 |
| Waited needlessly | **4,444** | 0 | **1,255** | **1,660** |
| Tokens loaded from the tier: before, in the cut | 30, 24% | 74, 64% | 64, 69% | 66, 73% |
| Long turns that hit | 85, 87% | 85, 86% | 76, 84% | 77, 85% |

**The first run failed badly.** All but one of its second starts fell in seven bursts of up to 5 s, between 108 and 335 s, on all hosts at once. Of 1,587 moves, 1,449 were for `engine_slow`, and nearly all came before the first token.
The tier's host did not stall. Its process had 4 cores and grew to 3.6 GB, so we suspected that it pauses as its heap grows. One gate host also lost 5 of its 8 cores from about 400 s on.

**It is not the collector.** The second run had quiet hosts, and gave that process 8 cores and no collections (`GOGC=off`). The bursts came again, and at the same times: 108, 122, 137, 195, 224, 262 and 333 s, with smaller ones between.
The last came 33 s into the cut, which fell to 87% of the command, so it was not firm.

- **The times follow the trace, and not the hosts.** They grow further apart and longer, and the first run had none after 335 s. That fits tables in the tier's process that grow in steps, under its one lock. We did not profile it, and virtual time names blocks in another way.
- **Whatever pauses, Ebbgate makes it worse.** A gate takes a prompt that waits for the tier's reply for a slow engine, and moves it to another that waits for the same tier. It then remembers its engine as slow, which probably explains the low offers and the few loads. A real tier that pauses would do the same. There is no test.
- Both runs overstated the cut once, 3 s after the call, by about 39 kW.
- The needless waits are not the machines' alone, since virtual time has them in the shorter run. The cut is then 16% deeper than asked, while work is held.

## Where the time goes

| From the command's sending; half / 90% / last | The unit, first run | Larkspur, first run | Agents, first run |
|---|---|---|---|
| Power down by 90%, s | 7.6 | 6.7 | 5.4 |
| The least possible: `floor` in virtual time, which admits nothing | 5.1, on an earlier commit | 6.2 | 4.7, for 853 kW |
| At the leader; durable; planned; acknowledged, ms | 17; 22; 32; 36 | 9; 13; 25; 30 | 0; 4; 9; 31 |
| Plan at each router, ms | 46 / 50 / 57 | 42 / 45 / 46 | 20 / 25 / 46 |
| Plan at each gate, ms | 48 / 54 / 92 | 43 / 48 / 101 | 22 / 30 / 182 |
| Closed large instance empty, s | 4.0 / 8.0 / 11.4 | 5.6 / 12.3 / 17.3 | 4.4 / 9.3 / 30.9 |
| Closed small instance empty, s | 3.2 / 6.4 / 15.3 | 2.0 / 4.6 / 7.5 | 2.6 / 6.0 / 11.5 |
| Next leader's plan at each gate, ms from the kill | 336 / 365 / 401 | 346 / 355 / 368 | |
| A large request in the cut, p50 / p99 ms: to the router and back | 6 / 32 | 5 / 18 | 5 / 70 |
| Finding room | 5 / 34 | 4 / 23 | 5 / 3,532 |
| Commit, gate, engine and back | 249 / 1,123 | 134 / 589 | 258 / 7,760 |
| Gates' hosts until 90%: computing; kernel and sending; disk; stolen; idle, % | 15; 19; 0; 9; 57 | 14; 18; 0; 7; 61 | 10; 12; 0; 10; 67 |
| Routers' hosts | 10; 24; 0; 5; 61 | 9; 24; 0; 4; 63 | 5; 14; 0; 7; 74 |
| Controllers' hosts | 7; 11; 0; 5; 77 | 7; 11; 0; 2; 81 | 5; 10; 0; 0; 85 |

The command takes under 1% of the time until 90%, and the rest is waiting for running answers. The cuts are within 1.5 times their limits, and no machine was half busy.
The last instances held answers of 700 to 1,600 tokens that began before the command. Only the last small ones of the unit and of the agents had been given more work.

## Was it the simulated tier?

The question for one more run: do the bursts go if the tier's process never copies its table of pieces? It kept them in one slice, which grows by a quarter at a time.
With hashes for names, each block is a piece of its own, so that slice is probably much of the process's gigabytes. Each growth copied it under the lock, at times that depend only on the trace. Virtual time folds a context into one or two pieces, and has no wall clock, so it never showed this.

The table now grows by pages of 4,096 pieces. Nothing else changed: the third run has the second's trace and layout, on 50 fresh machines that were not chosen for quietness, with the collector on.

| | Second run | Third run | In virtual time |
|---|---|---|---|
| Offer; command, kW | 792; 713 | **829**; 746 | 872; 785 |
| Cut from 30 s: mean, least | 795, 618 | 871, 855 | 909, 896 |
| Firm; steady; honest | No; no; no | **Yes**; no; no | Yes; no; yes |
| Started twice | 1,040 | **2** | 0 |
| Late; refused; lost | 1,016; 3; 0 | **0; 0; 0** | 0; 0; 0 |
| Waited needlessly | 1,255 | 1,598 | 1,660 |
| Round trips; gates asked, in the cut | 1.69; 4.11 | 1.43; 3.21 | |

So the bursts were the simulator's. Power was down by 90% after 6.4 s. The command was durable after 7 ms, and its plan reached half, 90% and all of the gates after 26, 32 and 97 ms. Closed large instances were empty after 3.6, 9.3 and 18.3 s. Gates' hosts were 67% idle.

**The run still fails,** and it is one run with a hold of 45 s.

- Two small requests moved with no injected fault, 11 s after the start. We did not trace them.
- Status gave the cut as 377 kW, 3 s after the call, when it had reached 339. All three runs did so at that moment.
- The cut was 17% deeper than asked while work waited, as in virtual time.

**The first two runs also showed a fault of Ebbgate's, which is not mended.** A tier whose lookups pause for seconds makes gates move prompts, and take their engines for slow. A gate would have to tell a wait for the tier from a slow engine, as it does for a jam on the tier's links.
