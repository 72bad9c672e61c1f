# Running Larkspur on separate machines

## The problem

All of Larkspur passed on one machine with a slowed clock. On 66 virtual machines at full speed the cut held, but three runs had 50, 120 and 935 late requests of 823,724.
Load generators had stalled, and the busiest router's machine had sent 99,000 packets again. Each stream has a connection and a packet every 50 ms, so we wrote
that packets give way first, and expected to need HTTP/2.

## Finding the cause

A full run takes 280 cores. But the busiest router takes 11% of the traffic, so one router on 8 cores with 11% of the fleet bears the same load, 275 requests a second, on 32 to 70 cores.
Beside each process we recorded what the earlier runs had not: packets and drops on each device, TCP's own count of needless retransmissions (DSACK), CPU
stolen by the host, and a timer in a separate process to show whether a whole machine had stopped. Each row is one run of 60 s and 16,481 requests, with a cut.

| Setup | Router's packets a second, in / out | Cores: router / its machine / generator's machine | Small class, first token p50 / p99 in the cut | Late |
|---|---|---|---|---|
| 96 gates on four machines of 4 cores | 41k / 39k | 1.7 / 2.7 / 1.8 | 74 / 358 ms | 6 |
| The same, each gate and simulator on one thread | 42k / 40k | 1.8 / 2.8 / 1.8 | 58 / 181 ms | 0 |
| That, with HTTP/2 from the generator and its writes joined for 2 ms | 14k / 8k | 2.3 / 2.9 / 1.0 | 59 / 201 ms | 0 |
| 54 gates with a core each | 44k / 41k | 1.7 / 2.9 / 1.6 | 47 / 155 ms | 0 |
| That, with half as many packets again: chunks 30 ms apart, and no joining | 64k / 61k | 1.9 / 3.3 / 1.9 | 53 / 168 ms | 0 |
| 54 gates, and 38 generators on the gates' machines | 44k / 41k | 1.4 / 2.8 / | 73 / 175 ms | 0 |

- **No packet was lost.** Every retransmission was reported by its receiver as a duplicate: the first copy had been waiting in a queue. The earlier count had no such check beside it, so it showed delay, and perhaps no loss at all.
- **No machine stopped.** The separate timer never slipped by 50 ms.
- **The six late requests had one gate machine in common**, which was 86% busy. The router's had room.
- **A machine needs much more CPU than its process shows.** In the full runs the network's tunnel and the kernel took 1.3 cores beside each core of router, and 1.5 beside each core of generator.
  The earlier generators' machines were 70% busy on average.

## What we chose

**Not HTTP/2.** It cut the router's packets to a quarter and halved the generator's machine's CPU, but the router's own rose by 30%, its machine's did not fall, and no latency improved.
A balancer in front would pay the same price. The experiment is `bench/fleet/http2.patch` at b03519c.

**Sizing, and no change to the product or the kernel's settings.** Twelve generators' machines instead of eight, and the two busiest routers on 8 cores each.

**A shorter stream interval in the simulator.** It exists to save CPU, and at 50 ms it adds to the gate's own 46 ms of joining: an answer's second token waited for both. In the small class
the worst token of a median answer came 83 ms into its allowance; at 25 ms it was 39. The router's packets were the same, since the gate then joins two chunks, and gates and simulators took a fifth more CPU.

**A stricter generator.** It timed a request from when it got round to sending it, so a stall hid the wait of the requests that it delayed. It now times each from when it was due.

## The full runs

[The table below](#every-full-run-up-to-020) has their figures. The first on 53 machines had 10 late, all small, all sent within one second through the busiest router.
Its machine lost 2 to 3 cores to its host in those seconds and 0.57 during the cut, when most lost under 0.1, and the median request took 61 ms to reach an engine through it, against 26 ms overall. For the second we moved that router
to a machine that had lost nothing (27 ms), and shortened the stream interval to 30 ms. None was late. We changed both at once, so the runs do not say which was needed.
A 3 s test of each machine's speed would not have found the bad one by its stolen time, which shows only under real traffic, though it was among the slower.

The first was also not steady: the cut peaked at 106%. With fat machines we had killed two of 36 gates, 278 instances, where the scenario kills 10 machines with 50. Their power
vanishes at once, and no plan can put it back faster than requests arrive. The second run gave the scenario's ten machines gates of their own.

## The repeat on the present relay path

One run of cf25db7, on 53 machines of the same sizes, failed with 45 late requests. The cut was firm and steady, and nothing was lost or doubled.
Routers took 15.4 cores where they had taken 19.9, and gates 35.3 for 42.5, though on other machines.

All 45 went through the busiest router: 41 were sent between 17.7 and 20.7 s, two at 34 s and two at 116 s. None was sent in the 10 s after a fault.

| In the worst second | |
|---|---|
| Median time to reach an engine | 234 ms through that router, against about 30 ms before and 13 ms through the others |
| Its machine's TCP segments | About 15% fewer arrived, and 1,300 were sent again, against under 100 a second just before. Over 1,000 were also sent again around 34 s, and at 116 s |
| Its machine's CPU | Under 4 of 8 cores busy, and 0.04 lost to the host. A separate timer slipped by 1 ms |
| The router | 1.4 cores, a little less than usual. It refused nothing as `busy`, and no offer went unanswered. Its lag, read only every 10 s, never passed 1 ms |

So the wait was probably in that machine's network path, where [the router's lag](starvation.md) cannot see it. That is an inference: we did not record the tunnel's queues or count needless retransmissions this time,
and one run on each commit cannot clear the new relay path. Unlike the earlier 10 late requests, these are not explained by stolen CPU. The next things to try are the two commits alternately on the same machines,
and the busiest router's traffic split between two machines.

## A thousand machines

Earlier tries could not get the machines: we asked for 901 and for 801. A run of 0.2.0 then had 19,446 late requests through one router, which led to [watching a router's own network](own-network-path.md).

For 0.3.0 we rehearsed on 33 machines at 4% of the size. That found that hosts demanded 32,768 open files where only 20,000 could be had, so the demand now follows each host's share of the streams.
It also gave the sizes: a router's machine took 1.4 cores for 33 requests a second, mostly in the tunnel.

| Role | Machines (cores each) | Busy cores before the cut, tunnel included | On the busiest machine |
|---|---|---|---|
| Controllers; meter | 3 (8); 1 (8) | | |
| Routers | 6 (8), 10 (6), 24 (4) | 78 | 3.0 cores, 173,000 TCP segments a second |
| Load | 24 (4) | 45 | 2.1 cores |
| 1,000 gates, with their simulators | 880 (1) | 134 | 0.4 cores |

Every run is here. None lost, failed, doubled, misrouted or refused a request, and each status was honest. The stream interval was 30 ms.

| Scenario | Machines, commit | On offer | t90 | Cut from 30 s | Late | Recovered | Longest gap on a failed node | Verdict |
|---|---|---|---|---|---|---|---|---|
| `peak-with-faults` | 948, 3097124 | 1,652 kW | 4.7 s | 1,218 kW, steady | 5 | 2,887 | 0.86 s | Fail |
| `production-with-faults` | 948, 3097124 | 208 kW | never | 608 kW | 1 | 1,506 | 2.74 s | Fail |
| `production-with-faults` | 110, with 20 gates on each of 50, b20e3f5 | 1,143 kW | 10.9 s | 1,212 kW | 5 | 1,985 | 2.76 s | Fail |

**The five late requests.** Three went through router 0 at 39.3 s, and two through router 3, at 168.4 and 244.9 s. Each waited 0.28 to 0.48 s between client and router. In those seconds that router's machine resent
2,658, 1,496 and 1,958 segments, where it usually resent none, and TCP found nearly all of them needless: packets had been held, not lost. The process that samples the machine woke at most 2 ms late.
So the path stalled, and the machine did not. We did not excuse them. Router 3's own late counter stayed at 0, since it cannot see a wait that has ended before a request arrives.
Routers called their networks congested nine times, for about 10 s each, and their clients went elsewhere without seeing a refusal.

**The production run never prepared.** Engines' logs showed lanes for two seconds, and plain spreading from then on. I first suspected that tenants' keys were missing from the plan, and then that the table of kinds
had not reached the routers. Both were wrong, and the same binary offered its usual 80 kW by 40 s at a tenth of the size, with or without separate hosts.
What differed was that this site had stood idle for two minutes, as every real one will, where a virtual drill starts with its traffic. The planner counted that idle time as traffic watched, and began lanes on the first few requests.
The trim on cohort size divides each slow answer by the rate of requests times an answer's length, and both were still near 0. At 1,500 large requests a second it could reach its limit within two seconds,
and at that limit a pool spread for 15 minutes. In virtual time, with an idle start at full size, it fell a third of the way in one second on one seed of three. We never saw it reach the limit there, so the cause is inferred.

The trim now moves no faster than a twentieth of its range a second. The rest after a failure starts at 30 s and doubles, and a site has watched nothing until a request has come.
I first made that wait for an answer to end, which cut a tiny site's bid from 1.0 to 0.2 kW. The third run, which had that version, also started idle, and offered 1,081 kW by 50 s.

The second run's late request waited 1.15 s on its engine, and is not traced. Two of the third run's went through router 2 at 93.7 s, when its machine resent 1,107 segments, all needlessly.
Three went through router 11; its machine was losing 1.6 of its 3 cores to its host when the first of them was sent. Each production run ended with 1,400 to 2,000 long answers still running, which were judged up to then.

## Every full run up to 0.2.0

In `scenarios/faults/peak-with-faults.yaml` the leader is killed 0.3 s after the command, the second busiest router loses the controllers until after the
release starts, and then the busiest router and some machines are killed. A kill is SIGKILL, of a machine's gate and simulator alike; the cut-off is a blackhole route at both ends.

| Machines (cores each) | Controllers | Routers | Gates, with their simulators | Load | Meter |
|---|---|---|---|---|---|
| 53 | 3 (1) | 2 (8) for the two busiest, 17 (4) | 18 (8), with 36 gates | 12 (4) | 1 (1) |
| 66 | 3 (2) | 18 (4 to 8) | 36 (4) | 8 (4) | 1 |

Every full run is listed, the latest first. In each, all 823,724 requests completed, and none was refused or misrouted.

| Machines, commit | Instances killed | Stream interval | t90 | Cut from 30 s | Peak | Late | Ran twice | Recovered | Longest gap on a failed node | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 53, cf25db7 | 50 | 30 ms | 4.5 s | 1,218 kW, steady | 1,245 kW | 45 | 0 | 2,855 | 0.8 s | Fail |
| 53, 1d25d9d | 50 | 30 ms | 4.6 s | 1,214 kW, steady | 1,230 kW | 0 | 0 | 2,750 | 0.8 s | **Pass** |
| 53, 1d25d9d | 278 | 50 ms | 4.5 s | 1,217 kW, not steady | 1,276 kW | 10 | 0 | 4,085 | 1.3 s | Fail |
| 66, before 0.1.0 | 278 | 50 ms | 4.5 s | 1,216 kW, steady | 1,258 kW | 935 | 1 | 4,196 | 1.7 s | Fail |
| 66, before 0.1.0 | 278 | 50 ms | 4.5 s | 1,215 kW, steady | 1,258 kW | 120 | 0 | 3,997 | 2.6 s | Fail |
| 66, before 0.1.0 | No faults | 50 ms | 4.6 s | 1,216 kW, steady | 1,235 kW | 50 | 0 | 0 | | Fail |

- **Only the latest run has the relay path of 0.2.0, and it failed.** Its 45 late requests all went through the busiest router, 43 of them before the command and any fault. None was over 0.4 s overdue.
  That router's machine was resending packets in those seconds, and had CPU to spare. The cause is not established.
- The run that passed had the busiest router on another machine than the run before it. It and the latest had the scenario's ten machines as ten more gates.
- The 10 late requests went through the busiest router within one second, on a machine that was losing CPU to its host. None was over 0.14 s overdue. The peak came when the 278 instances died.
- On 66 machines the generators' machines were too busy, and in the worst run so was the busiest router's.

In the latest run, from 10 to 50 s into the cut:

| Role | Processes | Cores in all | Busiest, cores | Memory, mean / most | Cores with kernel and tunnel |
|---|---|---|---|---|---|
| Router | 40 | 15.4 | 1.4 | 75 / 197 MB | 42.6 |
| Gate | 46 | 35.3 | 1.3 | 276 / 437 MB | 66.6, with the simulators |
| Controller, after one was killed | 2 | 0.2 | 0.15 | 48 / 49 MB | 0.5 |
| Simulator | 46 | 18.8 | 0.7 | 71 / 113 MB | |
| Load generator | 12 | 11.5 | 1.1 | 281 / 287 MB | 28.1 |

Its latency, for requests under way in the 10 s after each fault, for the whole cut, and before it:

| p99 / p99.9, ms | First token around faults | Whole cut | Before | A token around faults | Whole cut | Before |
|---|---|---|---|---|---|---|
| Large pool | 653 / 758 | 643 / 751 | 541 / 675 | 40.4 / 42.3 | 40.1 / 42.3 | 29.8 / 30.9 |
| Small pool | 176 / 270 | 165 / 253 | 146 / 276 | 12.4 / 13.3 | 11.7 / 12.9 | 7.2 / 7.4 |

## The same site on one machine, before 0.1.0

5,000 instances, 40 routers and 2,500 requests a second for 330 s, with a cut of 1,200 kW. The clock runs at a quarter of real time.

```sh
ebbgate drill scenarios/larkspur-peak.yaml --machines 25 --clock-scale 0.25 --out out
```

| Requests | Refused, lost, failed, doubled, misrouted or late | t90 | Cut from 30 s | Peak | Offered beforehand | Flexible work moved |
|---|---|---|---|---|---|---|
| 823,724 | 0 | 4.6 s | 1,211 kW, steady | 1,229 kW | 1,630 kW | 0% |

| p50 / p99, ms | First token before | During the cut | A token before | During the cut |
|---|---|---|---|---|
| Large pool | 183 / 521 | 223 / 619 | 20.6 / 29.6 | 24.8 / 39.2 |
| Small pool | 36 / 111 | 40 / 132 | 6.8 / 7.2 | 7.0 / 11.2 |

It takes 24 minutes and about 22 cores: 7.7 for gates, 6.7 for routers, 0.1 for controllers, and the rest for the simulators and the load.

## Version 0.4.0

### Every fault scenario

The first pass for 0.4.0 shared one busy host, and two of its results said more about the host than the product. So each scenario got an idle machine, with a timer beside it that woke every 5 ms.
All ran once, at 6601ba6. Most had `--scale 0.1 --machines 20 --clock-scale 0.5` on 8 cores, of which 3 to 5 were busy. These differed:

| Scenario | Size | Requests | Result |
|---|---|---|---|
| `production-with-faults` | `--scale 0.04 --machines 40 --routers 8` | 66,669 | Pass. It had 35 late on the busy host |
| `gates-without-controllers` | The same | 53,926 | Pass, and firm |
| `peak-with-faults`, `scheduled-no-controllers` | `--scale 0.05 --machines 25 --routers 20` | 41,387; 34,478 | Pass, and firm |
| `long-answers` | `--scale 0.02 --machines 10 --routers 4 --clock-scale 0.5` | 15,010 | Pass, with 796 refused, none needlessly. Its answers are ten times longer, so it needs a smaller site |
| `overload-small-site` | As written, on 4 cores | 4,536 | **3 late** |
| `soak` | `--scale 0.02 --machines 10 --routers 4 --random-faults 60`, on 4 cores | 90,217 | **No status for 2.25 s.** Nine of ten cuts were firm, and the other asked for more than was on offer |

- **The three late answers** waited for room after a machine was paused, and began again 2.6 to 2.7 s after the fault. Their gaps were 3.07 to 3.12 s, and the host's longest stall 8 ms.
  In virtual time the worst gap is 2.90 s. So the wait for room left no margin for real sockets.
  Once more at 8586fcd, after changes to that wait, it had one late, with a gap of 3.09 s after an engine hung.
- **The silent status** came when the leader was cut off while the controllers already heard no gate. The next led 0.65 s later, and then gathered reports for 1.07 s though none could come.
- `kill-machines` kept its promises but was not firm. Four times its cut dipped to about 90% for a second, three of them 20 s or more after the fault. Virtual time has no such dips. We did not trace them.

### An hour without controllers

Four machines with 24 instances served 4 requests a second for 64 minutes. Every gate lost the controllers after the first, one was restarted at 25 minutes, and the leader was killed at 40.

| Run | Busy cores | Longest stall, in site time | Late | Ran twice | Verdict |
|---|---|---|---|---|---|
| Clock scale 3 | 1.1 of 2 | 0.10 s | 0 | 0 | Pass |
| Clock scale 10 | 1.9 of 3 | 0.21 s | 4 | 1 | Fail, also with 3.2 s of no status at the leader's death |
| Clock scale 10, with no partition | 1.6 of 3 | 0.13 s | 0 | 0 | Pass |
| Clock scale 10, at 8586fcd | 1.7 of 3 | 0.23 s | 0 | 0 | Fail, with 2.2 s of no status at the leader's death |

All 15,368 requests completed in each. Three of the late ones were 0.03 to 0.07 s overdue, which is 3 to 7 ms of real time, and each came in a second in which the timer slipped by 11 ms or more.
So ten times real speed leaves a virtual machine no margin, even an idle one. One answer was stopped 0.08 s after it began, and went on at the same gate. I took that for a race.
It was the gate's verdict of a slow engine, since at that speed a few milliseconds of jitter look like one. A gate now gives no such verdict while its own host lags.

### Real partitions and a real loss of power

Forty machines with 84 cores ran a fifth of Larkspur at d0731b0: three controllers, the meter, ten routers, six for load, and one for each rack. [The manual of that time](earlier-performance.md#a-rack-and-a-split-on-40-machines) has the figures.

```yaml
events:
  - {at_s: 420, curtail: {cut_kw: 200, for_s: 300}}
  - {at_s: 460, isolate: [rack/3, router/9], back_after_s: 40, outside: true}
  - {at_s: 530, kill: rack/7, outside: true}
  - {at_s: 590, isolate: [machine/100-199, router/1, router/3, router/5, router/7, router/9, controller/2], back_after_s: 50, outside: true}
```

The rack was cut off from everything just before it lost power, so that it fell silent and sent no resets.

**The witnesses earned their place.** We started the faults' timetable 15 s late by mistake. The hosts recorded 475.75, 545.69 and 605.93 s, each inside the half second in which the network was told to change,
and the run could be scored all the same. Virtual time then played those moments.

**One virtual run is no yardstick for a split.** At the recorded moment it gave a least cut of 63 kW, against -2 on the machines, which looked like a fault that only real networks show.
But the same drill at 590 s had given 0. What matters is how many long contexts are on the wrong side just then:

| Split at | 603 s | 604 | 605 | 605.93 | 607 | 608 | 609 | Real, 605.93 |
|---|---|---|---|---|---|---|---|---|
| Least cut, kW | 10 | 58 | -3 | 63 | 35 | 58 | 32 | -2 |
| Mean cut from then on | 182 | 191 | 178 | 195 | 189 | 194 | 189 | 180 |
| Back at 90% after, s | 36 | 20 | 36 | 13 | 25 | 16 | 23 | 35 |
| Answers begun again | 611 | 532 | 616 | 472 | 576 | 534 | 607 | 645 |

Status was judged dishonest in four of those seven virtual runs, and honest in the real one.

**Twelve were late, all at the split.** Three were moved contexts of about 30,000 tokens. Nine were slow to start, and most of those were small requests sent within 0.7 s of the split or of its healing.
Their routers spent 0.3 to 0.8 s on gates that could not answer, and the small class has 0.5 s. Virtual time had one to three late in each run.

### An offer that virtual time did not lose

A rehearsal on the same machines played 200 s of the real day with agents. It passed, but offered 130 kW at 110 s where virtual time offered 186, and was level only by 180 s.

I made three wrong guesses. The drill's cooling follows power at once for 30 s, where the planner expects a lag; given that, virtual time cut 10% too deep but offered as much as ever.
An idle start did not do it either, on six tries. And the planner's measure of its own errors was no higher than in virtual time. Two runs of real processes on other traffic showed nothing, so it needed this very trace.

Printing the forecast on both sides showed that its mean had fallen, and engines' logs showed that it was right. One tenant sends bursts of long reasoning. From 20 to 60 s, virtual time put its 865 requests on 51 instances,
and real processes put them on over 150. Gates refused alike on both sides, since they spread a kind whose lengths are not yet known. But a router skipped to empty instances after 60 ms of refusals, and to the emptiest after 120 ms.
A search may need 35 offers, which fit in virtual time and take longer on real sockets.

| Time for busy instances | Offer at 60 s on real processes, kW |
|---|---|
| 60 ms, as it was | 63 on one host; 75 and 89 on 40 machines |
| 250 ms for every class | 202 |
| 190 ms for the large class | 175 |
| **250 ms where the first token's target can spare it, and 60 ms for the small class** | 153 |
| Virtual time | 190 to 200 |

Each is one run, and the last three were on a host with three to four times as much work as cores, so they do not rank the variants. The small class has only 0.5 s, and is already late in a split, so it keeps its 60 ms.
The empty instances keep theirs too, which holds a refusal under 0.6 s. Virtual time still cannot show a fault of this kind, since its offers are too quick.

### The real day on 772 machines

We could afford one run, and start-up is paid for, so it had 772 machines and not 1,000. [The manual of that time](earlier-performance.md#all-of-larkspur-on-separate-machines) has the figures.

| Role | Machines (cores each) | Busy cores before the cut, tunnel included | On the busiest machine |
|---|---|---|---|
| Controllers; meter | 3 (4); 1 (4) | 2.8; 1.5 | 1.2; 1.5 |
| Routers | 1 (8), 3 (6), 12 (4), 24 (3) | 54 | 2.5 |
| Load | 18 (4) | 26 | 1.6 |
| 1,000 gates, with their simulators | 710 (1) | 118 | 0.4 |

The traffic was hour 9 of ServeGen's day with 15 agents' turns a second, on seed 1, with prefix caches and a stream interval of 30 ms. The site stood idle for 82 s first, and 7,593 answers were still running 15 s after the last arrival.
This network delays the first packet to a peer that it has not used lately, so each host sent a datagram every 12 s to those that it might need. The kills were SIGKILL.

```yaml
events:
  - {at_s: 480, curtail: {offer_share: 1, for_s: 235}}
  - {at_s: 480.3, kill: controller/leader}
  - {at_s: 550, kill: router/0}
  - {at_s: 620, kill: rack/7}
```

`offer_share` was added for this run, since nobody can know a real run's offer beforehand. The next leader planned 0.4 s after the kill, and its plans took 6 ms on average.

**The first second.** 71 requests that were sent in the first 1.3 s were late, 51 of them at router 7. I took it for handshakes, but every router already had its 1,000 links.
The hosts of routers 0, 7 and 33 took in two to five times their usual segments in that second, and sent 400 to 1,760 again, nearly all needlessly. By 0.5 s those routers called their networks congested, and router 7 said that most gates did not answer it.
Clients went elsewhere, which most of the late ones did too slowly. One was turned away by three routers, and that is the refusal. So packets were held, and not lost. We do not know whether links that all wake at once would do that on another network.

**One router's host.** Router 1's machine lost 0.15 cores to its host until 530 s, and then 2.7 to 3.0 for two spells, the second until the end. It called its network congested within a second of each, and refused new requests.
Still 98 of the requests sent to it were late, by 0.07 s at the median. 78 of those were served by another router, having lost about half a second at this one. Its refusals came too slowly for the small class.

**The other three.** One waited 0.8 s on a gate's machine that stalled three times in that second, for 50 to 95 ms each. One waited 1.05 s on its engine, on a quiet machine, and is not traced.
One was a context of 37,500 tokens on the rack, which began again 0.15 s after the kill and had a gap of 3.2 s.

**The late counters** read 128 of the 171 that clients saw away from failing nodes. Router 1 counted 3 of the 20 that it served itself, so a router that is starved misses most of its own. The others were 26 short in all, and none was over.

**Where virtual time was wrong.** It agreed on the offer at the command, t90 and the cut within 0.5%. It did not agree on these, and we traced none:

| | 772 machines | Virtual time |
|---|---|---|
| Mean offer in the 30 s before 90, 180, 300 and 480 s | 673; 1,038; 1,163; 1,207 kW | 991; 1,159; 1,228; 1,214 kW |
| Long turns that hit, before the cut | 74% | 82% |
| Flexible requests moved | 69% | 46% |

The early offer fell from 860 to 640 kW between 50 and 60 s, just as in the rehearsal, so the longer search has not cured that at this size. Virtual time did not start idle here, but at a fifth of the size that made no such difference.

[The manual](../docs/drills.md#on-separate-machines) has the steps, and [a later entry](probing-hosts.md) what has changed since.
