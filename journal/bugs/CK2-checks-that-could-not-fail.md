# CK2: tests of known bugs could not fail

**Found by** the check of 0.6.0's journal. All figures are from simulated accelerators.

**How it showed.** Many drills judged a bug only under `knownbug.Sometimes`, which logs a failure and a pass alike. So the bug could grow without limit. Most read one figure of the report, so a lost answer would have passed too. The flood's test put every violation there, and no test played `scenarios/fleet/faults`.

**Cause.** A change of timing moves these bugs between seeds, so `Expect` would fail by chance. Nothing took its place.

**Fix.** Each such drill now names the kinds of violation that its bugs may cause, with a bound for each, and any other kind fails it. `TestEveryShippedFaultInAFleetKeepsEveryPromise` is new. `TestAFloodOfJobsIsServedAndCanBeCut` allows no violation.

My first bounds came from four or five sets of seeds, and were too tight: these counts have long tails. The agents' drill refused at most 4 beside room on 45 seeds, and 30 on one. So the quick drills were played 16 to 141 times, and the slow ones at least six. Most counts now get two or three times the worst that was seen. Where none was seen, the bound is a judgment of what "a few" means. A drill that writes its own trace kept those arrivals on every seed.

| Drill | Figure | Measured | Bound |
|---|---|---|---|
| All caches lost | Late; prompts that ran twice | Up to 31; 61 | 39; 90 |
| Brief stalls | Moved; long gaps; late | 0 to 8; 0 to 1; 0 | 20; 5; 3 |
| Delayed racks | Late; refused beside room | 0; 0 to 8 | 5; 20 |
| A long hold of 24 kW | Mean; peak, in kW | 27.5 to 28.2; 32.3 to 35.2 | 30; 42 |
| A small receiver | Displaced; wrong promises | Up to 9; 1 | 20; 2 |
| An overload begins | Refused beside room | 0 to 7 | 20 |
| Short chats; resold traffic | p99 against spreading | 1.47 to 1.62; 1.47 to 1.61 | 1.9 |
| A saving site; a small one | Status as a share of the cut | 0.83 to 0.89; 0.72 to 0.84 | 0.7; 0.55 |
| Uneven density | Late; refused beside room | Up to 6; 1 | 15; 9 |
| Agents cut off | Late; long gaps; refused beside room | Up to 9; 6; 30 | 20; 15; 70 |
| Long contexts come back | Late; long gaps; displaced | 0 to 8; 0 to 13; 0 | 20; 30; 10 |
| A link that loses packets | Late | 0 | 5 |
| A backlog with no controllers | Seconds to 90% | 4.1 to 4.2 | 10 |
| A flood, cut by 80 kW | Seconds to 90%; least and peak kW | 8.9 to 10.8; 79; 97 | 14; 72; 112 |

The drills of shipped scenarios and of workers' bursts had bounds already.

**What that showed.** When all caches are lost, up to 61 prompts of 10,000 start twice, which the scorer counts as doubled. The test had never looked. It now expects that failure, and requires that no client gets any text twice.

On one seed of 46 (3013 above the test's own), the agents' drill had a request that ran three times, which the scorer could not put down to the partition. Its client got no text twice. That is not tolerated, and has not been traced.

**Seeds that had stopped showing their bugs.** `Sometimes` passes quietly once a change of timing has moved its bug. These drills keep their seeds, and also play some that show it now.

| Drill | Seeds that show it | Added |
|---|---|---|
| Brief stalls | 11 of 150 | 25, 42 |
| Delayed racks | 5 of 750 | 187, 325 |
| Short chats | 4 of 8 | 4 |
| A link that loses packets | 3 of 15. Seed 2 has 6 late, which is past the bound | 10 |

The drill of resold traffic shows its bug on 3 seeds of 5, but no longer did on its own. It is too slow to play twice, so it now plays one of those. The drill of long contexts that come back shows F2, but not F6.

**Cost.** None but the time of the fleet's scenarios.

**Still eased.**

- Those second runs are bounded, not fixed (B4).
- On two seeds of five, a called site beside the small receiver promised a cut of under 2 kW that a later surge undid. That is tolerated.
- The drills that use `Expect` mostly still read one figure, with no upper bound. But `play` and `playFleet` fail any run with a lost or misrouted answer, a refused request that ran, or a lost command.
- The fleet's scenarios run on one seed, at a twenty-fifth of their size.
- [The lenient checks](../open-leads.md#checks-that-are-still-too-lenient) of audits and shipped scenarios are as they were.
