# Finding room on separate machines

All figures are from simulated accelerators. The machines were virtual, with a tunnel for a network. They lost 7 to 23% of their time to their hosts in the large runs, and their speeds differ by up to a factor of two.

## The questions

One machine cannot answer these. A unit at full size takes over 200 cores, and its cut was lost only when round trips grew with the load on a real network.

1. Does a unit hold 90% of its offer, with [the new search](finding-room.md), through the loss of its leader, its busiest router and a rack?
2. How many round trips and gates does a request take there? The goals are 1.3 and 2.5.
3. Is its offer within 5% of virtual time's? 0.7.0's was 16% under.
4. Where does the time go now?
5. Do a called site and two receivers work across real delay, and through a receiver's loss of power? That needs separate machines, but not many.
6. Does Larkspur hold 90% of its offer through the same three faults? Its 5,000 instances have not run since 0.7.0.
7. With no cut at 15,800 requests a second, what does a search cost, and is only what does not fit refused?
8. Why do a few answers run twice? The earlier records could not tell, so these builds also logged each failed run's gate and cause. [They were stalls.](a-stalling-gate.md)
9. Do 12,000 real gates join, serve a unit's traffic, and hold a cut through a change of leader? Their processes alone need about 200 cores. [That has its own entry.](a-campus-on-separate-machines.md)
10. With the mends for stalls, and an offer that allows for loose packing, do the unit's second runs end, and do its searches meet their goals?
11. On the release's code, does a unit of agents with a shared tier hold 90% of its offer, when its contexts are loaded across a real network? And do the unit and Larkspur now keep every promise, with [pings paced](a-flood-of-pings.md)?

A rehearsal at a twentieth of the size comes first, so that the large run is not spent on a fault of the drill.

## Every run

**None of these passed.** [The release's six runs](the-release-on-separate-machines.md) have their own entry, and one of them did.

| Run | Commit | Machines, cores | Result |
|---|---|---|---|
| Rehearsal | 46050522 | 7, 24 | Invalid: the load host demanded 30,181 open files, and had 20,000 |
| Rehearsal | 3ab301bf | 7, 24 | Firm but too deep, at 49 kW for 29. 28 late and 3 refused. Too many stalls to judge lateness |
| [A unit](#a-unit) | 3ab301bf | 84, 524 | The cut held, but dipped under 90% for a second as the rack died. 545 answers ran twice |
| [Three sites](#a-called-site-and-two-receivers) | 91ca220f | 21, 126 | Invalid: the called site's routers shared a starved host, and its load host ran out of files |
| Three sites | d22f38b5 | 28, 158 | The cut held through the loss of power. 2,244 refused, and 8 ran twice |
| A unit | 70063be5 | 84, 524 | Firm and honest. 97 refused, 17 late with no stall seen, and 2 ran twice |
| [Larkspur](#larkspur) | 6984aa39 | 84, 524 | Firm, steady and honest. 104 refused, and 1,183 late, all beside a stall. Too many stalls to judge lateness |
| A unit | 6984aa39 | The same | Firm and honest. 293 refused, 4,421 late, and 5 ran twice. Too many stalls to judge lateness |
| Larkspur | 4ad3ac0c, with 4915f6a2 and b695ebe3 | The same | Firm, steady and honest. 5 refused, and 163 late, all beside a stall. Too many stalls to judge lateness |
| [A unit at 15,700 requests a second](#a-unit-near-saturation) | The same | 104, 668 | Invalid: the load's hosts stalled, and sent 1.2% late. Searches met their goals. 5,389 refused, and 92 ran twice |
| [A campus](a-campus-on-separate-machines.md) | 15d05673 | 105, 796 | Firm and honest. 100 refused, 87 late with no stall seen, and 91 ran twice |
| [A unit](#the-final-code) | 15d05673 | 68, 528 | Firm and honest. 16 refused, 13 late with no stall seen, and 1 ran twice |
| Larkspur | 15d05673 | The same | Firm, steady and honest. 34 refused, none late but beside a stall, and 1 ran twice |
| A campus | That, with 10a5caae | 107, 812 | Firm and honest. 1 refused, none late but beside a stall, and 1 ran twice |
| A unit | The same | 68, 528 | Firm and honest. 4 refused, and 22 late with no stall seen. None ran twice |

## The final code

These were the last runs before the release's. They have [the mends for stalls](a-stalling-gate.md), and the planner's later changes. Their 68 hosts were those of the campus's 105 that had lost least time, and two routers shared most of the routers' hosts.
So quieter machines are part of every gain over the earlier runs below, which also give the scenarios.

| | A unit | Again | In virtual time | Larkspur | In virtual time | Goal |
|---|---|---|---|---|---|---|
| Offer; command, kW | 1,605; 1,444 | 1,612; 1,451 | 1,605; 1,444 | 1,606; 1,446 | 1,603; 1,443 | Within 5% |
| Power down by 90%, s | 7.2 | 7.2 | 7.5 | 7.3 | 7.2 | 10 |
| Cut from 30 s: mean, least | 1,477, 1,361 | 1,481, 1,370 | 1,478, 1,398 | 1,466, 1,451 | 1,462, 1,448 | |
| Firm; honest | Yes | Yes | Yes | Yes | Yes | Yes |
| Steady | **No** | **No** | **No** | Yes | Yes | Yes |
| Round trips: before, in the cut | 1.05, 1.18 | 1.03, 1.19 | 1.02, 1.14 | 1.01, 1.04 | 1.00, 1.03 | 1.3 |
| Gates asked | 1.21, 1.77 | 1.19, 1.77 | 1.17, 1.56 | 1.07, 1.18 | 1.06, 1.18 | 2.5 |
| Lost; ran twice | 0; **1** | 0; 0 | 0; 0 | 0; **1** | 0; 0 | 0 |
| Refused | **16** | **4** | 0 | **34** | 0 | 0 |
| Late with no stall seen, less unavoidable gaps | **6** | **15** | 1 | 0 | 0 | 0 |
| Late beside a stall | 14 | 47 | | 182 | | |
| Punctual requests that met a stall | 5.0% | 4.2% | | 3.4% | | At most 15% |
| Unavoidable gaps; the worst, s over its reading | 16; **0.52** | 16; **0.54** | 11; 0.42 | 0 | 0 | 0.5 |
| Plan at each gate, ms: half / 90% / last | 36 / 44 / 127 | 36 / 45 / 91 | | 42 / 54 / 159 | | |
| Next leader's plan at the last gate, ms | 359 | 476 | | 484 | | |

- **Searches now meet their goals in the cut,** with 0.49 declines a request, which is the planner's aim.
- **The unit is not steady through the rack,** nor is it in virtual time. The cut dips to 94% for a second, and is just over 105% a few seconds later.
- **Of the 54 refusals,** 48 had been kept too long by a congested router. Five were for a full backlog at the busiest routers.
- **Both second runs were on hosts that had lost about five of their eight cores.** [What is left](a-stalling-gate.md#what-is-left) has them.
- The second unit's meter read a constant 1,220 kW too much from the start, which acted as other load. That is the draw of two of the campus's hosts, which probably reported to it once as they stopped.

## Larkspur

Its 5,000 instances on 1,000 gates, with 40 routers and 2,500 requests a second. It is called at 90 s for 90% of its offer, and loses its leader at 135 s, its busiest router at 150 and a rack at 165.
The second run had [the mends for false loss and for routers that come and go](a-stalling-gate.md).

| | First run | Second run | The second, in virtual time | Goal |
|---|---|---|---|---|
| Offer; command, kW | 1,553; 1,398 | 1,574; 1,417 | 1,603; 1,443 | Within 5% |
| Power down by 90%, s | 6.8 | 6.8 | 7.2 | 10 |
| Cut from 30 s: mean, least | 1,419, 1,404 | 1,435, 1,418 | 1,462, 1,448 | |
| Firm, steady and honest | Yes | Yes | Yes | Yes |
| Round trips: before, in the cut | 1.37, 1.15 | 1.02, 1.04 | 1.00, 1.03 | 1.3 |
| Gates asked | 1.45, 1.32 | 1.08, 1.15 | 1.06, 1.18 | 2.5 |
| Lost; ran twice | 0; 0 | 0; 0 | 0; 0 | 0 |
| Refused | **104** | **5** | 0 | 0 |
| Late with no stall seen; with one | 0; 1,183 | 0; 163 | 0 | 0 |
| Punctual requests that met a stall | **32%** | **17%** | | At most 15% |
| Longest gap on a failed node, s | 2.78 | 2.82 | 2.76 | 3 |
| Plan at the last gate, ms: from the command; from the leader's death | 290; 650 | 400; 422 | | |

So the cut is as virtual time has it. Most late requests lost half a second between a stalled load host and their router.

## A unit near saturation

The unit's traffic at 2.6 times its rate, with even shares for routers and no cut. It rises for 40 s, and then stays at 15,700 requests a second for 70. The twelve hosts that had stalled most were left out, and 32 were added.

| At the full rate | 0.7.0 | Now | Goal |
|---|---|---|---|
| Round trips | 4.3 | **1.29** | 1.3 |
| Gates asked | 4.3 | **1.82** | 2.5 |

**"Only what does not fit is refused" is missed,** in a run that is invalid. Two of the new load hosts stalled for up to 1.3 s at a time, and so did a host of 25 gates.

| Of 1.54 million requests | |
|---|---|
| Refused because their sender could not read its other answers | 2,036. The two load hosts had 62% of all refusals |
| Refused for want of an instance | 1,994 |
| Refused after a congested router had kept them too long | 1,359 |
| Of all those, beside room | 3,315 |
| Late with no stall seen; with one | 3,041; 22,200 |
| Ran twice | 92, [all on stalled hosts](a-stalling-gate.md#why-answers-ran-twice) |
| Waited needlessly, mostly at four routers | 1,196 |

Routers took 31 cores and gates 49, where 0.7.0's took 40 and 62 on other machines. No host was over 53% busy.

## A unit

One southern site of the fleet, with no flexible work and no peers: 1,000 gates, 40 routers and 6,050 requests a second. It is called at 200 s for 90% of its offer, and loses its leader at 245 s, its busiest router at 260 and a rack at 275.
Each column is one run, and each on other machines. [0.7.0's](where-the-time-goes-0.7.md) was called 40 s later.

| | 0.7.0 | First run | Second run | The second, in virtual time | Goal |
|---|---|---|---|---|---|
| Offer, kW | 1,314 | 1,573 | 1,607 | 1,658 | Within 5% |
| Command | 1,200 | 1,415 | 1,446 | 1,492 | |
| Cut from 30 s: mean, least | 740, 274 | 1,427, 1,264 | **1,450, 1,376** | 1,516, 1,439 | |
| Firm; steady; honest | No; no; no | No; no; yes | **Yes**; no; yes | Yes; no; yes | All three |
| Round trips: before, in the cut | Up to 4.7 | 1.17, 1.26 | 1.08, 1.36 | 1.02, 1.22 | 1.3 |
| Gates asked | Up to 4.7 | 2.12, 3.08 | 1.27, 2.81 | 1.17, 2.17 | 2.5 |
| Closed instances woken a second | Over 100 | 7.5 | 8.1 | 5.6 | |
| Lost | 1 | 0 | 0 | 0 | 0 |
| Ran twice | 93 | 545 | 2 | 0 | 0 |
| Refused | 1 | 640 | 97 | 0 | 0 |
| Late with no stall seen; with one | 109; about 2,850 | 732; 7,213 | 17; 119 | 11, all unavoidable gaps | 0 |
| Punctual requests that met a stall | 7% | 13.2% | 7.6% | | At most 15% |
| Long turns that hit: before, in the cut | 63 to 65% | 69, 63% | 75, 69% | 76, 71% | |

So a slow search no longer turns into power, and the second run's offer was 3.1% under virtual time's. The second run had the mends below, but also a third as many stalls and no starved router. It does not show how much each gave, and it did not test the mend for such a router.

**The first run** failed for these reasons:

- **The rack's dip.** The cut fell from 1,455 kW to 1,240 in 1.5 s, and was back after 3. Firm allows 1,274. The rack held 6.5 million tokens of large contexts, which had to be read again, and all work that could wait was already held.
  [That costs about 25 kW for each million](finding-room.md#the-loss-of-a-rack). The instances that it woke mostly took contexts that could be on time nowhere else.
- **One starved router.** From 93 s the busiest router's machine lost about half of its cores to its host, and its echoes took up to 2.8 s. A fifth of its flows stalled at once, and their gates stopped those runs before the clients had reached another router.
  That is nearly all of the second runs. [Gates now wait longer for a congested router](a-congested-router.md).
- **Refusals.** Nine in ten had spent all but 0.25 s of their first token's time at a stalled router, so they could only have been late. 0.7.0 accepted such requests. The scorer calls these refusals needless, since instances had room.
- **Wide rounds.** A gate that was passed over for packet loss counted as a decline, and a router's own stall made gates seem to lag. Both widened rounds, and the first also took long turns from their homes. Both were mended.
- **The offer was about 8% too high for these machines.** From 17 to 50 s into the cut, the planner was at its floor through a rise of 12% in output tokens, and the cut was up to 3% short. Virtual time had 200 kW to spare then.
  Here a token took 40% longer before the cut, and instances packed less tightly than the forecast expects.

**The second run** missed these:

- **Steady, for one second.** The rack took the cut from 1,477 kW to about 1,360. Nothing was changed that would make that dip half of the first, so a firm cut through a rack is still partly luck.
- **Searches in the cut.** A request met 1.16 declines, since the pools were packed far more tightly than the planner's aim of 0.5. A mean of 100.3% for 90% of the offer also suggests that the offer is still too high.
- **Refusals.** Of the 97, 95 had been kept too long by routers that were turning requests away. They came in bursts of up to 17 in a second.
- **Two answers ran twice,** each moving 29 s after it began. They were probably [on a stalling host](a-stalling-gate.md). We did not trace why the leader planned afresh after a gap of 0.8 s, at 271 s.
- **Of the 17 late requests,** five were unavoidable gaps. The worst of all ten such gaps was 0.71 s over its reading, where 0.5 is allowed.

**A third run,** of nearly the same code on noisier machines, offered 1,569 kW and was asked for 1,412. It was firm and honest, but reached the whole cut only after 28 s, and the rack took it to 1,300.
In the cut a request took 1.52 round trips, partly for [false loss](a-stalling-gate.md#a-stall-is-no-loss), and asked 3.02 gates. 281 of its 4,421 late requests met no stall, and 19% of punctual ones met one.

### Where the time goes

These figures are of the second run. **Power was down by 90% after 8.1 s.** The least possible is 5.1 s, which is the `floor` policy in virtual time for the same command: it admits nothing. Virtual time also took 8.1 s, for its own command.

| From the command's sending | Half | 90% | Last |
|---|---|---|---|
| At the leader; durable; planned; acknowledged, ms | | | 7; 12; 22; 26 |
| Plan at each router, ms | 40 | 51 | 69 |
| Plan at each gate, ms | 44 | 57 | 92 |
| Closed large instance empty, s | 4.5 | 9.7 | 29.3 |
| Closed small instance empty, s | 2.8 | 5.4 | 22.6 |
| Power first down by 50, 90 and 100%, s | 3.7 | 8.1 | 17.3 |
| Next leader's plan at each gate, ms from the kill | 387 | 411 | 554 |

The command takes about 1% of the time, and the rest is waiting for running answers to end. The last small instance held an answer of 4,134 tokens, begun 10.6 s before the command.
The last large ones held answers of about 500 tokens that began 7 to 12 s after it, so they had been given more work.

| A request, p50 / p99 ms | Large, before | Large, in the cut | Small, before | Small, in the cut |
|---|---|---|---|---|
| In the client, or at earlier routers | 0 / 7 | 0 / 14 | 0 / 7 | 0 / 21 |
| Client to router and back | 6 / 54 | 7 / 61 | 6 / 55 | 7 / 63 |
| Finding room | 4 / 46 | 5 / 77 | 4 / 43 | 8 / 101 |
| Commit, gate, engine and back | 106 / 1,200 | 238 / 1,068 | 40 / 301 | 129 / 337 |
| First token | 126 / 1,265 | 259 / 1,168 | 55 / 330 | 157 / 416 |

Finding room takes the typical request one or two round trips of this network, and is 2 to 7% of its first token's time.

| Machines' time until 90% | Machines | Computing | Kernel, with sending | Disk | Lost to the host | Idle | Processes' cores and GB in the cut |
|---|---|---|---|---|---|---|---|
| Controllers | 3 | 6% | 13% | 0% | 19% | 62% | 0.9, 0.5 |
| Routers | 36 | 10% | 26% | 0% | 13% | 51% | 20.8, 9.8 |
| Gates and simulators | 32 | 12% | 17% | 0% | 17% | 54% | 30.0, 68; and 27.2, 44 |
| Load | 12 | 11% | 23% | 0% | 17% | 48% | 18.3, 8.9 |

No machine was half busy over the run. So the cut waits for answers, and most late requests waited for stalled machines.

## A called site and two receivers

The called site is a tenth of a unit, and the receivers a fifth and a twentieth, with 4 routers each and 645,000 requests in all. The round trip is 35 ms to the receivers, and 5 ms between them.
The area is called for 150 kW at 150 s. At 218.5 s the smaller receiver's machines are cut off and lose power.

In the first run, the called site's four routers shared a machine that lost 49% of its time to its host. The cut was 56 kW, 64,490 requests were refused, 27,144 were late, 1,957 ran twice and 632 failed. Its load host then ran out of files, which makes the run invalid.
The second gave each of those routers a machine, and had the mends above:

| | Separate machines | Virtual time, on an earlier commit |
|---|---|---|
| On offer; cut at 10 s; mean; least, kW | 138; 147; 156; 141 | Not read; 158; 154; not read |
| Ran at another site; out of place | 54,267; 0 | |
| The surviving receiver's highest, of its limit | 1,533 of 1,533 kW | |
| Lost or failed | 0 | |
| Ran twice with no fault of its own | **8** | |
| Refused | **2,244** | 0 |
| Late | 285 | 12 unavoidable gaps |

- **The cut held through the loss of power,** and status was honest.
- **The refusals** were at the called site, and all but five were for a full backlog, from 110 s into the cut. Only four routers held the work that waited, and a real router gives that [a quarter of its open files](../docs/waiting.md). Virtual time has no such bound.
- **Lateness cannot be judged there.** Its load machines lost 45% of their time, and 36% of punctual requests met a stall. So did 279 of its 284 late ones.
- **The second runs are not traced.** Seven moved within one second, at 267 s, from three instances. The other moved a second after the receiver died.

## What to ask next

1. Whether a cut can stay steady through a rack. [Not on this traffic.](a-rack-and-the-steady-band.md)
2. The unit at 15,700 requests a second again, on quiet hosts and with the mends for stalls, and the three sites with the final code.
3. Whether a request that a stalled router has kept too long should be [served late](a-stalling-gate.md#the-refusals-that-remain), and not refused.
4. Why 6 and 15 requests were late with no stall seen. Those that the scorer lists were small ones, by at most 0.15 s.
