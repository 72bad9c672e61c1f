# With no controller, a cut was a fifth short after traffic fell

**Found by** drills that kill every controller before a scheduled cut. All figures are from simulated accelerators.

**How it showed.** Traffic halved 30 s before a cut of 100 kW, which held 80 to 82.

**Cause.** Nodes held the level that the last plan gave. The baseline, which is measured at the start, had fallen with the traffic.

**Fix.** Each stage of a cut whose baseline is still to be measured has a second layout, for half the traffic and the baseline that goes with it.
A router compares the requests that it had admitted in the baseline's window with those in the same span before the last plan, and moves that far toward the second layout. A fall within three standard deviations counts as none.
A third layout is for that lower baseline and the whole traffic. A router moves toward it by as much of the fall as has come back in its last 4 s. That took a cut whose traffic returns from 80 to 82 kW up to 92 to 98, on three seeds; with controllers it is 102.
Neither opens anything that the first closes, so gates need no count of their own.

| Mean cut in kW, of 100 | Before | After |
|---|---|---|
| Traffic halves (three seeds; the rest are one other seed) | 80 to 82 | 95 to 99 |
| It stays | 97 | 101 |
| It falls by a quarter | 90 | 100 |
| It falls by three quarters | 75 | 93 |
| It halves only 10 s before | 109 | 114 |
| It halves, and the cut is 40 | 32 | 38 |

No request was late or refused in these runs. On real processes, at 0.4 of that size, a cut of 40 kW held 38.9 after traffic halved.

**Tests.** `TestWithNoControllerACutIsNotShortAfterTrafficFalls`, `TestWithNoControllerACutIsNotShortOnceTrafficReturns`, and those of `place/demand_internal_test.go`.

**Cost.** The stages of such a cut take three times the work and the bytes. A router that only loses clients to another packs its own work tighter than it need.
A router that restarts has no count to compare, and one with very few requests cannot tell a fall. Both keep to the first layout, as all do if requests get lighter and not fewer.

**Still open.** After [a fall of nine tenths](#a-fall-of-over-half) the cut can still be 20% short. `TestWithNoControllerACutIsHeldInFullAfterASteepFall` is expected to fail.
After traffic doubles, a cut of 30 kW holds 31 to 37, and `TestWithNoControllerACutIsNotTooDeepAfterTrafficRises` is expected to fail.
The same means would be unsafe: a router cannot tell a rise from taking over another's clients, and would then open instances and leave the cut short. With controllers alive the same runs hold 32 to 34, so one of them also passes the test's limit of 33.
With no rise they hold 25 to 31, so the rise adds 6 kW on each seed, and the rest of the spread is the noise of the plan's baseline.
Asking also for a rise in the load that gates give in their replies was considered, and not built. That load also rises when machines die, or when lanes give way as plans stop, so a lost rack with a router in it would pass for a rise. The cut would then be short, which is the worse error.

Twelve seeds show how little a fix could gain. After the rise the cut holds 32 to 37 kW, and with controllers 32.5 to 33.5. With no rise it holds 27 to 31, or 29.5 to 33 on a site that is a minute older.
So taking out the rise's 6 kW would trade 3 kW too many for up to 3 too few.

## The baseline's own error

Most of what was left short had nothing to do with the fall. A stage had a margin for the noise of the hold, but none for its baseline, which is a later mean than the one that the last plan knew.
It now allows 2.5 standard deviations of the difference of two such means (`BaselineErrorKW`). These are the least, median and greatest mean cut in kW, of 100, on twelve seeds from 41000.

| Traffic | Before | After |
|---|---|---|
| Stays | 93, 97, 103 | 98, 100, 109 |
| Falls by a quarter | 94, 98, 104 | 98, 102, 109 |
| Halves | 96, 99, 104 | 101, 103, 109 |
| Falls by three quarters | 90, 92, 96 | 93, 95, 100 |

No request was late or refused. `TestWithNoControllerACutIsHeldInFullAfterTrafficFalls` now requires the whole cut after a halving. Without the change it misses even 97%.

**Cost.** Such a cut is about 4 kW deeper on 500 instances. After traffic doubles, one of 30 kW now holds 36 to 41. Being firm ranks first.

## A fall of over half

A router went no further than the layout for half the traffic. It now goes on closing instances at the same rate (`core/plan/schedule.go`), and downgrades no more than that layout does. Smaller falls, and sites with a leader, are as before.
These are the least and the mean share of the cut that was held, in percent, on ten seeds from 91000. No request was late or refused. With controllers, the first two rows hold 101 to 103.

| Fall, and cut | Before | **At the same rate** | Open instances in proportion to traffic | To its square root |
|---|---|---|---|---|
| Three quarters, 100 kW | 94, 97 | 98, 104 | 118, 123 | 104, 111 |
| Nine tenths, 100 kW | 76, 79 | 80, 90 | 113, 118 | 99, 104 |
| Three quarters, 40 kW | 105, 112 | 109, 120 | 211, 226 | 165, 178 |
| Nine tenths, 40 kW | 95, 108 | 103, 113 | 254, 263 | 193, 203 |
| Nine tenths, and all of it returns in the cut | 46, 50 | 71, 79 | 78, 83 | 71, 78 |
| Nine tenths, on a tenth of the site | 69, 84 | 83, 98 | 98, 110 | 94, 105 |

The two steeper rules hold a deep cut, but make a small one twice as deep as asked. If traffic all but stops and then returns, the baseline is near idle power, and about a fifth of the cut is held. Only refusals could hold more.

**Test.** `TestWithNoControllerACutIsHeldInFullAfterTrafficFalls` also plays a fall of three quarters, and requires 97%. It held 92% without the change.

**Cost.** A small cut is 5 to 8 points deeper after such a fall.
