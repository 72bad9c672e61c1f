# A site of 12,000 gates

0.7.0 let each router place on its own random 1,000 gates. A turn's home was seldom among them, so on 12,000 gates cache reuse fell from 79% to 10%.
A resume sought its run among another 1,000, which all routers shared, and so missed it 11 times in 12. All figures here are from simulated accelerators.

## The choice

**Each router places new work on a window of its own, and dials any other gate on demand.** Package `campus` has the rules.

- The **window** is 1,000 gates, by a hash of the router's salt. It also gets 16 instances of every pool and revision, so that a small pool or a canary is steered from every router.
- 1,000 **shared** gates, the same for all routers, keep the directories, counters and backups, as in 0.7.0. A router keeps links to both sets, and judges islands by them.
- A turn's home and a handle's gate are found in the whole roster. Their link is dialled, and closed after 100 s without a stream, when it has cost as much as a new one would.
- A pool that is 5% fuller in the window than at the site **borrows** distant instances. They join the pool's own list, so lanes, prices, rooms and notices have no code for them.
- Before a refusal, a search asks up to four distant instances. That also finds an adapter that only one instance has.

## The designs

12,000 large instances serve 4,000 turns a second, in conversations of five, with routers' shares skewed by 0.6. At 55 s they are asked for 6,400 kW, about their whole offer.
Each row is one run in virtual time, on one seed. A dial takes two round trips and 2.6 ms. Nobody was refused or late in any.

| 40 routers | Reuse: before, in the cut | Offer, kW | Cut from 30 s: mean, least | Dials a request | Most links of a router |
|---|---|---|---|---|---|
| 1,000 gates, 0.7.0 | 79%, 65% | 6,744 | 6,507, 6,446 | | 1,000 |
| 1,000 gates, this build | 79%, 65% | 6,765 | 6,511, 6,441 | 0 | 1,000 |
| 12,000 gates, 0.7.0 | **10%, 14%** | 8,124, from a baseline that misses raise by 1,650 | 6,523, 6,478 | | 2,000 |
| **Windows** | **80%, 67%** | 6,525 | 6,499, 6,454 | 0.31 | 8,925 |
| Windows, with no loans | 79%, 69% | 6,398 | 6,510, 6,429 | 0.30 | 8,262 |
| Cells, with homes dialled and loans | 80%, 66% | 6,644 | 6,521, 6,449 | 0.33 | 9,066 |
| Cells, with homes dialled and no loans | 80%, 66% | 6,472 | 6,493, 6,443 | 0.31 | 8,491 |
| Cells, each conversation sent to a router of its cell | 80%, 65% | 6,793 | 6,503, 6,448 | 0 | 1,917 |
| Every gate, all dialled on demand | 79%, 65% | 6,759 | 6,503, 6,450 | 0.54 | 9,133 |

With 40 routers every design is firm, so they were told apart at the two ends.

| | Reuse: before, in the cut | Offer, kW | Cut from 30 s: mean, least | Dials a request | Gates asked | The drill's CPU s, and GB |
|---|---|---|---|---|---|---|
| 480 routers: **windows** | 80%, 65% | 6,776 | 6,493, 6,453 | 0.52 | 1.09 to 1.23 | 83, 3.4 |
| Every gate | 79%, 65% | 6,762 | 6,496, 6,448 | 1.15 | 1.36 to 1.54 | 110, 5.3 |
| 6 routers: 1,000 gates | 79%, 65% | 6,777 | 6,506, 6,464 | 0 | 1.11 to 1.18 | 56, 2.5 |
| **Windows** | 79%, 71% | 5,721 | 6,663, 6,630 | 0.10 | 1.23 to 1.41 | 66, 2.8 |
| Windows, with no loans | 79%, 70% | 3,023 | **4,322, 4,223**, and status was wrong | 0.05 | 1.07 to 1.12 | 61, 2.3 |
| Cells, with no loans | 79%, 70% | 3,799 | **5,179, 5,058**, and status was wrong | 0.06 | 1.11 to 1.16 | 60, 2.5 |
| Every gate | 79%, 65% | 6,761 | 6,500, 6,440 | 0.17 | 1.15 to 1.19 | 69, 2.4 |

**Why not cells?** Clients have one address, so a turn reaches a router of another cell 11 times in 12. Sending it on was free in the trial. On real processes it is a second relay of the whole prompt and answer:
3.8 ms for 400 KB in 0.7.0, against a dial's 1.3 at the router, with one more process that can fail under a stream. Without that hop, cells dial as often as windows do and gain nothing that we could measure.
They also need routers to be dealt to cells, and dealt again when one dies. Windows need no agreement. Cells would bound the planner's work only if each had a planner, and the cut is the whole site's.

**Why not every gate?** It is the simplest, and the best with few routers. But a request with no home then dials too, so with a campus's 480 routers it makes twice the handshakes, and asks a quarter more gates.
Its cost for each plan and roster also grows with the site, under the router's lock.

**What windows cost.** With 6 routers, they cover 41% of the site and a loan at most doubles that at a time. Work is then packed before any call, so the baseline is 3% lower and the offer 16%. With 40 the offer is 4% lower, and with 480 the same.

## Agents, and faults

These are of the finished build, with prices, rooms and notices, on one seed. The main table's row for windows and 40 routers then gave 80% and 69%, on an offer of 6,639 kW.

| | Gates | Reuse: before, in the cut | Offer, kW | Firm | Late |
|---|---|---|---|---|---|
| The first 360 s of `agents`, with a cut at 300 s | 1,000 | 71%, 80% | 850 | Yes | 0 |
| The same at `--scale 3` | 3,000 | 71%, 79% | 2,623 | Yes | 1 of 556,900, which reached its engine in 1 ms |
| 4,000 instances, with a router killed, an island, and 2% of machines killed and then paused | 1,000 | 76%, 69% | 2,237 | Yes | 0 |
| The same | 4,000 | 76%, 69% | 2,217 | Yes | 0 |

**The whole campus of agents has not been run, and would not end within an hour.** One unit took 107 CPU-seconds and 3.5 GB for those 360 s, and three took 378 and 9.5.
So twelve, for the scenario's 1,505 s, need 6,300 to 7,700 s and over 38 GB. A site's drill is one goroutine, so 32 cores do not help.

- Making reports is 27% of it, and `prefix.Cache.Crowding` alone 16%. Each machine's report is independent, so one phase's could be made in parallel, and taken in in order.
- Advancing engines is 15%, and could be done for all machines at once before each phase.
- With both, about 4,500 s are left. Ending at 960 s, five minutes after the last step, would make that 2,900. The whole scenario needs the site split among threads, as a fleet's sites are.

## A changed roster

The work that grows with the site is `local.NewGates`. One caller does it outside the router's lock, while the others go on with the roster before.
With 48,000 instances on 12,000 gates it takes 10 to 12 ms, and the lock is then held for 2.2 to 2.3, where 0.7.0 held it for 14 to 16 (`BenchmarkAChangedRosterAtACampus`, three runs each in turn).

## What we found on the way

- **A handle has 32 bits of its gate's name.** Two of 12,000 names share them at 1 site in 60, and every resume for one of the two would have missed. A resume now asks both.
- **0.7.0 pinged only the shared gates,** and kept no failure of any other. So at a large site it could not tell that a gate of its own window was down, or back.
- **The order of overflow went by an instance's position in the router's own list.** Routers with other windows so woke other instances. At a large site it now goes by the slot.
- **A dialled reply takes three round trips,** which would have passed for a queue in the router's path. Only replies on kept links are measured.
- We expected loans to matter most in a deep cut with many routers. There they gain 2% of the offer. They matter when routers are few.
- A test with 1,500 real gates in one process did not finish in 200 s. `TestACampusServesAndResumesAtGatesToWhichItsRoutersHaveNoLink` has four, among 12,000 that rest.

The trial is `a1c868c9`, in history. `TRY_WHOLE`, `TRY_CELLS`, `TRY_FORWARD` and `TRY_NOLOAN` are its switches. `bench/campus/turns.yaml` is its scenario.

## Joining

0.2.0 took in 10,000 gates in 9 to 10 s, and 0.7.0 in 24. The leader's log showed why: it took exactly 341 gates each half second. The roster had moved into the ledger, whose entries
are [bounded](roster-in-the-ledger.md#does-it-delay-a-command) so that none holds up a command. That is 682 gates a second, or 18 s for a campus on any hardware.

A larger entry would have broken that bound. So up to eight now follow each other at once, commands pass between them, and routers get one roster for them all.

| `bench/controller`, all on four cores, s | 0.7.0 | Now |
|---|---|---|
| 1,000 gates of 25 instances join 200 | 8.8, 8.4, 8.7 | **3.2, 4.6, 3.7** |
| 1,000 gates of 5 join 1,000 | 3.6 | 4.2 |
| 2,000 gates of 5 join 1,000 | 10.1, 10.9, 8.0 | **17.1, 17.1, 23.4** |

The last row is worse. 3,000 stand-ins and their controllers need over four cores just to stay joined, and this release's take about a tenth more than 0.7.0's. Without the change to entries it took 12.0 and 20.4 s.
**12,000 gates have not been run,** so the goals of 10 s, and of 0.2 s for a command, are not shown. The ledger now allows 5,400 gates a second. With 2,000 gates a command reached every node in 109 ms, and in 356 on 0.7.0, in one run each; nothing was changed for that.

## An idle gate

The goals were 5 ms of CPU a second and 30 MB. **Both are missed.** These gates have five simulated engines and two routers, and ran beside each other.

| | CPU, ms a second | Resident, MB |
|---|---|---|
| 0.7.0 | 10.1 to 10.8 | 36 |
| Now | 9.9 to 11.0 | 38 |
| Engines checked every 5 s, not every second | 8.1 | 38 |
| And the gate's timers at 10 a second, not 21 | 7.3 | 38 |

The profile is flat: reading engines' metrics 19%, the scheduler's waking 17%, plans 9%, the runtime's monitor 9%, reports 5% and collection 4%. Not parsing unchanged profiles, and reusing the metrics' parser, took out about 7% by that profile, and cannot be seen in these runs.
The two slower rows are `76c87746`, in history. They were not kept: the first delays the finding of a dead engine and of foreign work, and the second that of a dead controller or a shortage of CPU.
What is left is five plans and five reports a second, each of which wakes a cold process. 5 ms needs a gate that says that it is idle, and is then sent and asked for less. That changes how soon a silent machine is found.
Of the memory, 27 MB is the program's own pages, which gates on one host share. So only a smaller program for gates would reach 30.

One cost did grow with the site. A gate asked the kernel about every link ten times a second, and a shared gate has a link from every router. The watch now passes over a link that has been idle for 15 s.
4,000 idle links took 67 ms a second at both ends together, and take 12.

## Reports and a plan

The goal is 60 ms for 50,000 instances with caches, 50 pools and 500 feeds. **It is missed by about three times, and nothing was changed for it.**

```sh
go run ./bench/controller --virtual --scenario bench/campus/caches.yaml --scale 40 --pool-sets 25 --feeds 500
```

| CPU ms a period, on a busy host | Plan: mean, p99 | Reports | Both | Decoding, on other threads |
|---|---|---|---|---|
| 0.7.0, two runs | 118, 265; 132, 301 | 32; 34 | 150; 166 | 80; 89 |
| Now, beside each | 125, 246; 141, 322 | 36; 41 | 161; 182 | 83; 96 |
| With no feeds | 54, 176 | 36 | 90 | 86 |
| And two pools | 31, 75 | 34 | 65 | 92 |

The first harness renumbered every report's classes, which a site with one config never does. That made reports look 25 ms dearer with many pools.
We had meant to speed up the reports' path outside the planner, but nine tenths of the reports' time is inside `estimator.Gate`. Decoding is dearer, and is already spread over cores.

The plan, with what each part costs now by the profile. None of it is built, so the gains are bounds:

| Part | ms | Change |
|---|---|---|
| `Allocator.Cap` | 44 | It sorts every instance's claim at each plan, though no feed is near its limit. Sum each feed's claims first, and rank only those on a feed that could bind |
| `observeFeeds` | 17 | It visits each instance three times, in the order of feeds. Add up each machine's draw in the pool's own pass, and renew `survey` only with the roster |
| The forecast's `drain` | 17 | It samples up to 4,096 instances of each pool, so 50 pools are sampled whole. Share one budget among them |
| Reports | 36 | 45% is learning, which is by pool and could be done beside decoding. 13% is finding a gate by its name, which its seat's slot would spare |
| The rest of a plan | 47 | Pools are independent until the allocator meets the limit |

The first three would leave about 90 ms. So 60 by the clock also needs reports to be taken in on other threads.

## Many sites

The goal was a drill of 64 small sites for ten times the CPU of 8. **It takes 25 times:** 266 s against 10.7, where 0.7.0 took 424 against 9.9. Each ran once, beside other work.

Two costs were cubic. A granter scanned every claim's grants at each ask, and status worked out every lease's share for each peer. Both are gone, and golden runs are unchanged.
What is left is 4,032 pairs of sites, 72 times as many, at about 45 ms each. Answering asks is 29% of the drill, planning for peers 10%, and routers' pings and censuses 9%; no function has over 4% by itself.
Remembering `Lendable` and `GuestRoom` for one plan would save up to 17%. Ten times needs fewer exchanges: a site that neither uses nor needs a peer could ask it once a second, not four times, or lease from only its nearest dozen.

## The key table

Its size already followed the leader's memory, up to a constant 5 million. It may now have 20 million, which is 100,000 keys a second. No table that large has been run.
A controller of 0.7.0 would cut the capacity back to 5 million, drop the keys beyond, and let them run again if it came to lead. So the leader raises it only once every member of the ledger has this release's format.
