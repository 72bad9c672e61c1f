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

