# A day's bids from short drills

## The problem

A bid for an hour has to hold for a call at any moment of it, against the baseline frozen at that moment, through whatever the traffic does next.
The direct way is a search for firm kW at each time of call, with drills as long as the hold. At a tenth of Larkspur one search step would
replay two hours, for each of hundreds of times of call. We did not build that.

## What a bid depends on

Two things, and each depends only on the traffic of the moment:

- how much can be shed in 10 s, which belongs to the time of the call;
- the least power at which the traffic can be served, which belongs to each moment of the hold.

One drill of an impossible cut gives both, and the baseline. The bid for a call is then the smaller of the first, and the baseline less the highest
of the second over the hold. So the drills need not be as long as the hold, and the hold can be changed without new physics.

## Which moments to drill

Drilling at fixed times can step over a peak. We drill each hour's quietest and busiest two minutes, by the accelerator time that their requests take,
and put the hour's other blocks on the line between them. The worst cases are drilled, and only the mild ones are guessed.

That was wrong for a spell of long answers which brings no more work. With answers ten times longer for one block of three, on 32 instances, the bid stayed at 20.3 kW,
and a drill of that block gives 2.7. So the block whose answers outlast 10 s most, beyond what the line says, is drilled too. Others pay a share of its cost, by their own excess.

The margin is deliberate on three counts: a drill's cut counts only up to what the controller itself offered, the hold uses the busiest block where the score uses
the mean, and 5% comes off.

## Logs in flat memory

The first reader held every row, and 4.3 million took 3.2 GB. A log is in the order in which requests *ended*, a repeat of a request is in
another router's file, and a rotated set comes in any order. Merging files through a window would need a bound on how late a row can be,
and ten minutes at Larkspur's peak is already 1.5 million rows. So rows are sorted on disk, 8 MB at a time: those with an idempotency key
first by key, to merge repeats, and then all by time.

We expected the rows to be the whole problem. With that solved, the drills were. Peak resident memory for ten million rows in eight files,
half of them gzipped, on a busy machine:

| Traffic | Drills at once | Collector | MB |
|---|---|---|---|
| A day on 500 instances | 1 | default | 81 |
| | 4 | default | 147 |
| | 6, by the budget | soft limit | 256 |
| 67 minutes on 5,000 | 1 | default | 376 |
| | 1, by the budget | soft limit | 265 |

One full-size drill keeps 184 MB, and Go's collector doubles that. So the default is no longer a drill for each core, but as many as fit,
under a soft limit a third above them. That costs CPU: 248 s against 109 s at full size, though the planner also changed between the two.

That was the wrong trade: an hour of Larkspur took 102 s on one core of 32. The budget is now half of the machine's memory, as [below](#a-bid-for-tomorrow).

## Hours of the clock

Blocks start on even minutes, so that none belongs to two hours; a first or last block under nine tenths full is dropped. Blocks counted
from the first request would have let one overloaded block void two hours. A block with no request is drilled like any other, and its hour
bids 0. Skipping it would bid for a call that finds nothing to shed.

## More pools and profiles than a drill has

A drill has two pools of one profile each, and any other site was refused. Teaching the drill, its scorer and its records any number of pools is
the exact answer, and was not tried. Nor was bidding for the worst profile: one slow machine would make the whole fleet look overloaded.
Instead the site is divided into parts that fit, and their cuts are added. To see what that costs, we gave half of a simulated fleet of 100 and 400
a copy of its own profile under another name. On one two-minute trace the baseline stayed (659 kW for 660), and the bid fell from 149 to 142 kW,
whether one pool was divided or both. A class that could move to a third pool loses more; we did not measure that.

A site with more than two pools or profiles is now drilled in parts, which are added up. Pools are paired where a class can move between them, and a mixed pool's traffic is shared
among its profiles by their speed. No work moves between parts, and classes that a drill cannot tell apart take the strictest of their targets, so such bids tend to be low.
One overloaded part makes the bid 0.

A hold that runs past the end of the traffic meets that of a day before. The saving in cooling that builds up over a long hold is not counted.

## Did it work?

Three bids called in unbroken two-hour drills, on another seed, were all firm, while traffic rose by up to a fifth. Nothing was refused or late.
They ran with `ebbgate lab check --alone`, and a `curtail` event added to the example day.

| Called at | Bid | Seconds to 90% | Mean cut | Least 1 s mean from 30 s on |
|---|---|---|---|---|
| 00:02 | 143 kW | 8.8 | 145 kW | 143 kW |
| 00:58 | 143 kW | 7.5 | 145 kW | 142 kW |
| 03:02 | 148 kW | 7.3 | 150 kW | 147 kW |

A test does the same with a 50% step in
traffic during the hold, and checks that three times the bid is not firm.

We expected the hold to limit the bids on the morning's rise. It limited none: on the example day traffic swings from 109 to 251 requests a second, and the bid only from 131 to 154 kW, always
limited by speed. Most of what a cut saves is the cost of keeping instances awake, which a quiet hour pays as well as a busy one.

## A bid for tomorrow

An operator needs tomorrow's hours, not yesterday's. Each gets the least of that hour on the last five like days. We did not try a forecast of traffic:
we have one real day, so nothing could have checked it.

Drills now run with no commitment, and the bid is capped at it afterwards. Drilled with it, every hour would have been marked as under the commitment,
since the planner keeps only a little more than that ready and the margin takes 5% off. One more drill then measures the readiness that the commitment needs.

One refused request in a drill used to make the bid 0, so a single prompt that no instance could take voided an hour. It now takes 0.5% of requests.

### The lead-in was too short

We made bids from the real day at a tenth of Larkspur, with a hold of 10 minutes. Each was called on another seed, at a random moment of its hour, for 150 s.
The firm cut is what an impossible command gave at that moment. All of it ran on simulated accelerators.

| Planner | Lead-in | Bids that were firm | Bids over the firm cut |
|---|---|---|---|
| 0.3.0's, with its small fixes | 45 s | 20 of 24 | 70% |
| With one forecast | 240 s | 22 of 24 | 84% |
| With its later margins (`6601ba6`) | 240 s | 24 of 24 | 83% |
| As in 0.4.0 (`1f5fbf0`) | 240 s | 24 of 24 | 85% |

We first blamed the margins. But with only the lead-in changed, the bids for hours 6 to 8 rose from 36, 56 and 52 kW to 100, 96 and 90.
After 45 s the planner had not learned the day's long answers, which take minutes to end. The longer drills cost about twice the CPU.
The two bids that failed in the second row were under the firm cut of their moment and were met on average, but dipped under 90% in the hold.

### On every core

The reader sorted all rows and then walked them twice, on one core. Its sorted runs now have a sparse index, so any span of time or of idempotency keys can be read by itself.
Files, repeats, blocks and drills all run in parallel. A single file is still read by one core.

A whole real day at Larkspur's size is 177 million rows; we wrote them as 40 gzipped logs, half with idempotency keys. Reading, merging repeats and surveying take 762 CPU-seconds, in 190 MB
on four cores. It was 151 MB after a fifth of the rows. The drills are nine tenths of the cost, so we profiled two of them, in the busy afternoon, on a busy machine:

| Drills | CPU-seconds | Memory for each drill | Bid, kW |
|---|---|---|---|
| Before | 356 | 1.1 GB | 1,280 |
| Stopped at their end, not at their last answer's, and with no idempotency keys | 294 | 1.0 GB | 1,280 |
| Stopped at their end, with keys and `GOGC=300` | 268 | 1.8 GB | 1,280 |

Only the stop was kept. A long answer runs for minutes after the last arrival, and 5,000 instances reported all that time. Keys seemed to cost about 4%, which did not pay for a second switch.
The collector takes a quarter, mostly to walk the prefix caches of gates and engines, but a tenth less time was not worth nearly twice the memory.
We did not try drilling a sample of a large fleet. It would make the cost flat in the site's size, but smaller fleets bid less for each instance.

Drills start with the longest, and a commitment's drill ends before the call, since only its readiness is wanted. The whole day, on 32 cores that ran nothing else, with a commitment of 1,200 kW:

| Engines | Read and surveyed | 70 drills done | The commitment's done | CPU-seconds | Peak memory |
|---|---|---|---|---|---|
| No prefix caches, and whole drills for the commitment | 78 s | 352 s | 466 s | 10,050 | 14 GB |

Reading waits for the busiest router's file, which has a ninth of the rows.

With prefix caches, three drills took 500 CPU-seconds against 344, and 1.1 GB each against 0.4. A whole day with them was not run.
By that ratio it would take about 8 minutes with no commitment, and just over 10 with one.
