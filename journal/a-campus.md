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

[The whole campus of agents](a-campus-in-virtual-time.md) has an entry of its own.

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
The ledger now allows 5,400 gates a second, and with cores enough that is what counts:

| 12,000 gates and 480 routers, 10 relays, 32 cores; runs in turn | Joined, s | Command acknowledged, ms | On every node, ms |
|---|---|---|---|
| 0.7.0 | 21.8, 21.4; 29.4 on a host that stalled | 82, 54; 523 | 365, 287; 15,082 |
| Beside those | **8.8, 8.4**; 18.4 on that host | 127, 179; 200 | 451, 432; 8,768 |
| 0.7.0 again | 27.8, 22.0, 21.9 | 106, 84, 83 | 2,557, 330, 544 |
| Beside those, with the two changes below | **10.2, 9.8, 9.0** | 220, 102, 86 | 631, 315, 311 |

**Joining is at its goal of 10 s,** of which the ledger takes 3 to 4. The rest is the stand-ins' start, certificates and handshakes.

**A command misses its 0.2 s.** With a command's first plan, a fifth of all gates were sent a whole plan, so that a restarted router can learn of the cut from any of them. That is 2,400 at a campus. Their turns now begin one plan later.
The other change is [the plan on several cores](#reports-and-a-plan). We did not measure the two apart, and the runs vary by more than they gained.
About 0.1 s passes before the plan is out: a quorum's disks, any plan under way, and a plan with every horizon. The other 0.2 s are 12,480 writes and reads on a machine that is two thirds busy, and that stalls the stand-ins for up to 0.26 s. Only separate machines can show what a site would take.

## A drill of 12,000 real gates

`ebbgate drill --hosts` could not have held that many:

| Limit | At 12,000 | Now |
|---|---|---|
| Ports counted up over all hosts | 36,000, far into the range that the kernel hands out | They count on each host: 452 |
| Every gate read an entry for every gate | A config of 5 MB, for 12,000 readers | A host's config has its own gates, 67 KB. Machine types would be the real way, but co-hosted simulators have different ports |
| Each simulator had two connections to the meter, and sent it ten packets a second | 24,000 files, and 11 cores by a unit's 0.9 | Each host gathers its machines' power. With 75 stand-ins for hosts, the meter took 0.4 cores and 12,087 files |
| No relays | 24 cores on three hosts, by a unit's 2 ms a second for each stream | The role `relay` |
| Each host asked each waiting process twenty times a second | 6,000 connections a second on a host | It backs off |

An idle gate and its simulator took 18 to 38 ms a second on a unit's hosts, tunnel included. So 150 fit on 8 cores, and the gates' hosts are 640 of [the 796 cores](../docs/campus.md#drills-at-this-size).

We rehearsed 1,010 gates as 12 hosts on one busy machine, at a quarter of real speed. All were ready in 35 s and took 21 GB. None of 2,875 requests was refused, lost, doubled or late, a command was on every gate in 42 ms, and the next leader's plan in 322.
Its cut was neither firm nor honest, nor was it in virtual time: it came at 20 s, while power still rose, and the controllers' baseline reached back before the start. True power stayed within 0.8% of virtual time's.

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

The goal is 60 ms for 50,000 instances with caches, 50 pools and 500 feeds. **It takes 84 to 96, where it took 148 to 153.** No plan has changed.

```sh
GOMAXPROCS=8 go run ./bench/controller --virtual --scenario bench/campus/caches.yaml --scale 40 --pool-sets 25 --feeds 500
```

| Ms a period on an EPYC, beside two drills; three runs in turn | Plan: mean | p99 | Reports | Decoding, on other threads |
|---|---|---|---|---|
| Before, by one thread's CPU | 124, 120, 119 | 256, 269, 228 | 29, 28, 29 | 96, 94, 94 |
| Now, by the clock | 66, 58, 64 | 160, 153, 184 | 30, 26, 29 | 114, 92, 102 |

The harness no longer counts its own renaming of gates among the reports. An earlier one renumbered every report's classes, which a site with one config never does, and so made them look 25 ms dearer.

| Part, by profiles scaled to those runs | Before, ms | Now | Change |
|---|---|---|---|
| `Allocator.Cap` | 37 | 5 | It sorted every instance's claim at each plan. It now sums each feed first, and ranks only the claims on feeds that could bind. If all 500 bind, only a quicker sort is gained, which we did not time |
| `observeFeeds` | 16 | 9 | Feeds side by side. Summing what is steered on each is still one pass |
| The forecast's drains | 16 | 5 | Pools side by side |
| Rankings and routers' rooms | 10 | 4 | Pools side by side |
| Status's limits | 5 | 0 | It copied all 500 limits for each feed |
| `Allocator.Step` and the schedule | 16 | 20 | |
| Reports | 29 | 29 | |

The shell lends the planner a `numeric.Parallel`, so decisions still have no locks, and a test compares a drill with it and without. Pools share their flows, and asking for a flow adds it. So a plan first checks that no answer would add one, and otherwise stays on one core.
We had meant to share one budget of samples among the pools' drains. That would have changed forecasts, and cores made it needless.

**What stands in the way** is about 30 ms, in parts that share state:

- Reports are 29 ms. A quarter is the kinds' learner, which could run beside the rest. Flows are summed in the order of arrival, across pools, so any other split changes the last bits of every rate.
- The ladder's options, 6 ms, and each pool's layout, 7, are independent but for their scratch space.
- Four passes over all instances remain on one core, at 2 to 4 ms each: `observe`, `sumRanked`, the steered power and `capAbsent`.

All of that would leave about 60. With two pools, sharing by pool gains at most half.

## Many sites

The goal was a drill of 64 small sites for ten times the CPU of 8. **It takes 25 times:** 266 s against 10.7, where 0.7.0 took 424 against 9.9. Each ran once, beside other work.

Two costs were cubic. A granter scanned every claim's grants at each ask, and status worked out every lease's share for each peer. Both are gone, and golden runs are unchanged.
What is left is 4,032 pairs of sites, 72 times as many, at about 45 ms each. Answering asks is 29% of the drill, planning for peers 10%, and routers' pings and censuses 9%; no function has over 4% by itself.
Remembering `Lendable` and `GuestRoom` for one plan would save up to 17%. Ten times needs fewer exchanges: a site that neither uses nor needs a peer could ask it once a second, not four times, or lease from only its nearest dozen. [A later profile](what-a-node-costs.md#many-sites) says the same.

## The key table

Its size already followed the leader's memory, up to a constant 5 million. It may now have 20 million, which is 100,000 keys a second. No table that large has been run.
A controller of 0.7.0 would cut the capacity back to 5 million, drop the keys beyond, and let them run again if it came to lead. So the leader raises it only once every member of the ledger has this release's format.
