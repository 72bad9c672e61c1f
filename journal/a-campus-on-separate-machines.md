# 12,000 real gates

[The drill](a-campus.md#a-drill-of-12000-real-gates) has 12,000 gates with 27,600 simulated instances, 40 routers, 10 relays and 3 controllers, under one unit of agents: 140,597 requests in 280 s.
It is called at 200 s for 90% of its offer, and loses its leader at 240. The machines were virtual, with a tunnel for a network, and their speeds differ by up to a factor of two.

**Neither run passed.** The second broke a promise to two requests.

| | First run | Second run |
|---|---|---|
| Commit | 15d05673 | That, with [the mended alarm](#an-alarm-that-slipped) of 10a5caae |
| Machines, cores | 105, 796 | 107, 812. Routers had 10 of the quietest hosts, in place of any 8 |
| From the first leader until all gates had joined, s | 17.8 | 20.3 |
| Offer; command, kW | 450; 405 | 477; 429 |
| Cut from 30 s: mean, least | 487, 431 | 514, 435 |
| Firm; steady; honest | Yes; no; yes | Yes; no; yes |
| Lost or failed | 0 | 0 |
| Ran twice | **91** | **1** |
| Refused | **100** | **1** |
| Late with no stall seen; with one | **87**; 805 | 0; 3 |
| Punctual requests that met a stall | 11.7% | 8.6% |
| Round trips: before, in the cut | 1.17, 1.51 | 1.16, 1.33 |
| Gates asked | 1.60, 1.97 | 1.64, 1.94 |
| Long turns that hit | 60, 73% | 60, 73% |

- **The cut is under 1% of the site's 51 MW,** so it is not steady in virtual time either. This tests coordination at size, and not a campus's cut or its traffic.
- **Joining waited for processes to start,** 300 on each host. In the first run 11,135 gates had joined after 7.3 s. So these runs do not test the goal of 10 s.
- In the second run the new leader lost the lead at 280 s, with no fault, and planned again 0.5 s later. We did not trace that.

## Where the time goes

Power was down by 90% after 4.4 and 5.3 s. We did not run the `floor` policy here, which gives [the least possible](placement-on-separate-machines.md#where-the-time-goes).

| From the command's sending; half / 90% / last | First run | Second run |
|---|---|---|
| At the leader; durable; planned; acknowledged, ms | 19; 23; 32; 61 | 5; 47; 67; 190 |
| Plan at each router, ms | 71 / 87 / 104 | 188 / 208 / 290 |
| Plan at each gate, ms | 74 / 91 / **245** | 172 / 238 / **596** |
| Closed large instance empty, s | 4.9 / 11.6 / 55.1 | 5.3 / 11.8 / 41.6 |
| Closed small instance empty, s | 1.8 / 7.6 / 27.2 | 1.9 / 9.8 / 20.2 |
| Power first down by 50, 90 and 100%, s | 2.2, 4.4, 5.1 | 2.6, 5.3, 5.8 |
| Next leader's first plan, ms from the kill | 663 | 584 |
| That plan at each gate | 762 / 795 / 1,158 | 743 / 794 / 963 |

**The goal of 0.2 s to the last gate is missed.** The command still takes only 2 to 5% of the time until 90%, and the rest is waiting for running answers. The last instances held answers of 2,000 to 4,100 tokens, begun before the command.
The last gate of the first run was on the host that stalled most. About 3% of hosts' seconds were stalled, so among 80 hosts some gate nearly always is.

| A request in the second run, p50 / p99 ms | Large, before | Large, in the cut | Small, before | Small, in the cut |
|---|---|---|---|---|
| Client to router and back | 4 / 37 | 4 / 30 | 3 / 38 | 3 / 20 |
| Finding room, with dials and waits for a home | 8 / 777 | 8 / 1,706 | 4 / 44 | 3 / 35 |
| Commit, gate, engine and back | 266 / 9,043 | 236 / 9,223 | 35 / 1,324 | 74 / 1,589 |
| First token | 300 / 9,051 | 257 / 9,355 | 48 / 1,342 | 83 / 1,610 |

| Machines' time until 90%, second run | Machines | Computing | Kernel, with sending | Disk | Lost to the host | Idle | Processes' cores and GB in the cut |
|---|---|---|---|---|---|---|---|
| Controllers | 3 | 10% | 12% | 0% | 8% | 70% | 2.8, 5.7 |
| Relays | 10 | 8% | 21% | 0% | 13% | 58% | 4.0, 13 |
| Routers | 10 | 6% | 15% | 0% | 8% | 70% | 6.8, 10 |
| Gates and simulators | 80 | 17% | 16% | 0% | 12% | 55% | 100, 563; and 91, 445 |
| Load | 3 | 7% | 19% | 0% | 5% | 69% | 3.3, 2.8 |

No machine was half busy. The busiest controller took 2.5 cores and 3.1 GB. A gate, nearly idle, took 8.3 ms a second and 47 MB, much of which is pages that a host's gates share.

## An alarm that slipped

In the first run, 47 answers left two gates as silent, though their hosts were quiet and their engines finished on time. Each had its first token, and then nothing. Those gates' gauges of lag were odd too, and 301 of the 12,000 read no lag at all.
A gate's sweeps, pulses and samples of lag all ring on one kernel timer. `clock.Alarm` told which ring was next from the time, which it read just after each wait.

- If the process stalled between the two, the rings of that stall were counted twice. Every later ring then seemed a period early, so the node saw no lag.
- If it had also stalled while setting the timer, as when 300 processes start at once, the count could slip by two. The gate then counted no beats, and slept until its next stall.

We found this by reading the code, and a model of it slips as far. 0.7.0 has the same code. In four runs of 1,000 gates, 3 to 37 nodes had read no lag.
The alarm now goes by the kernel's count of rings, and sets the timer again if that took long. In the second run no gate read no lag, and none fell silent on a quiet host.

## What else the first run showed

- **Routers that share a host can drown it.** One host had six, each with about 2,200 links. At 253 s it lost five of its eight cores, and a second later it was sending three times its usual segments, and losing many.
  Its echoes then took up to 11 s, until the run ended. One router gave up 2,237 links, and a second host did much the same. That made 36 of the second runs, and most of the refusals.
  The likely cause is that each gate found down sets off 16 pings, and each link given up a new handshake. Neither was paced, and the second run did not meet it. [It has since been reproduced and mended](a-flood-of-pings.md).
- **A gate with few links [cannot tell that it stalls](a-stalling-gate.md#what-is-left).** The other 8 second runs were on one gate host, in two stalls of over half a second. The second run's one was on a stalled gate host too.
