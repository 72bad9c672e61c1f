# An offer that forgot the contexts beside lanes

All figures are from simulated accelerators in virtual time, on the traffic of `faults/slow-search`. A **stray** is an instance that is closed and still busy, long after a cut began.

## The problem

At half size, the whole offer of about 800 kW held 97.6 to 97.9% on four seeds, with or without faults (FS14). It had been firm with keepers, before [prices](one-price-for-a-context.md).
A trace of each plan beside true power showed two causes.

**The forecast had no strays.** It took every closed instance to empty within 30 s. Keepers had been counted apart, and prices gave nothing in their place for a pool that keeps its lanes.

| The large pool, in the deepest cut | Allocation | Strays | Instances with a tied turn | Long contexts being read |
|---|---|---|---|---|
| A fifth of the size, with no agents or conversations | 114 | 5 | 0 | 0 |
| A fifth | 141 | 17 | 29 | 9 |
| Half | 355 | 30 | 92 | 16 |

Prices keep contexts off the packed lanes, and the few other open instances are full. So a context that must be read wakes an instance, and so does a turn whose home has been closed.
The plan then opens that one, but only in place of another, which drains.

**Steering believed that forecast over the meter.** Work that can wait was let in whenever the forecast for 30 s later met the aim. That moment never comes: strays are replaced, and cooling has always yet to follow.
So the cut ran 17 kW short while about half of the waiting work was running.

## What was tried

Each row is the first seed. "Deepest" is the mean cut from 30 to 60 s, for a command beyond reach.

| A fifth of the size | Offer, kW | Deepest | Strays |
|---|---|---|---|
| Before | 279 | 311 | 17 |
| Rank the homes of tied turns higher, so that they stay open | 271 | 308 | 20 |
| Count one stray for each context being read, and keep no room for its stall on the open instances | 277 | 321 | 23 |

I expected the first to end the churn. Fewer homes were closed, but other strays took their place.
The second gains power as well as honesty. The fewest instances had room for stalls that never came to them, which showed as 0.14 declines a request, against 0.56 with no contexts.

| Half size, the whole offer | Offer, kW | Mean cut | Firm |
|---|---|---|---|
| Before | 801 | 784 | No |
| That change, and waiting work starts only while the tightest packing meets the aim now | 800 | 815 | Yes |
| **And a quarter of the instances with tied turns are strays** (with the faults) | 792 | 805 | Yes |

I did not run the rule for waiting work by itself. The quarter is fitted: from 0.15 to 0.35 of those instances were closed. Without it the forecast for the hold was still nearly two standard deviations high.

## The result

Six seeds of six were firm with the faults, on offers of 761 to 792 kW. Their mean cuts were 101 to 102%, and they reached 90% in 8.3 to 9.8 s.

One unit of the fleet at full size, with the same faults, was then firm on five seeds of six, on offers of 1,591 to 1,661 kW. The second seed offered 1,704 and held 1,698, as its output tokens rose by 12% in the hold. Before these changes it offered 1,727 and held 1,686.
So the quarter became 0.35, the most that had been seen, which takes about 1% off such an offer. That seed then offered 1,685 and was firm, as was the first at half size. **That last step was chosen after seeing the seed, and the other seeds were not run again.**

The tighter open set has a cost. On that seed, which is at its floor throughout, the large pool declined 2.3 proposals a request, where it had declined 0.6. The other five had 0.45 to 0.7.

A pool with no contexts has the same forecast before a cut. Larkspur offered 1,611, 1,621 and 1,607 kW on seeds 901 to 903, where 0.7.0 offered 1,605, 1,577 and 1,595.

## What stands in the way

- The forecast for 10 s is still about 20 kW high at half size, which is one of its standard deviations. Two of the six seeds had under half a second to spare.
- Strays cost this site about 5% of its cut. A context could share an open instance if that kept slack for it, which is what keepers did at a higher price.

## Three golden commands that had slowed

Each was one seed of a command far beyond its offer, on 10 to 35 large instances. These are 16 other seeds, for 0.7.0 and then 0.8.0 before the changes above.

| | Firm, of 16 | Mean cut, kW | Finding |
|---|---|---|---|
| `waiting-jobs` at 0.01 | 7, 6 | 11.1, 11.1 | Chance. 0.7.0 takes from 4 s to never. One stray instance is a tenth of this cut |
| `limits/standing` at 0.01 | 10, 10 | 10.0, 10.0 | Chance. 0.7.0 takes 4 to 14 s |
| `busy-site` at 0.02 | 14, 3 | 31.2, 28.6 | Real. It came with prices, and [is mended](#room-for-bursts-that-never-came) |
| `busy-site` at 0.15, on four seeds | 4, 4 | 207.5, 204.9 | Both are steered to the same aim, and reach it in 5 to 10 s |

So a site of 35 large instances with agents cut two or three instances less deeply than with keepers. The command is two to five times its offer.

## Room for bursts that never came

**No offer was false.** A command for the whole offer was firm on 47 seeds of 47, and the mean offer was 11 kW, where 0.7.0's was under 8. Only the deepest cut had been lost.

I had blamed prices in the cut. But a trace showed that the pool mostly kept its lanes, and that its gates declined about 0.03 proposals a request, where 0.5 is aimed for. The planner was at its fewest instances, and those were too many.
The fewest have room for two standard deviations of a second's prompts. Keepers had taken long contexts out of that count, and prices put them back. One of 62,000 tokens every few seconds then made most of the variance, though none is ever read on a packed lane.
That was five instances of 19. It grows only with the square root of a site's size, so it was 10 of 315 at half of a unit.

The planner now follows the other prompts' variance too, and gives the fewest instances room for those alone (`lanedVariance`).

| `busy-site` at 0.02 | Firm, of those 16 seeds | Mean cut, kW | The whole offer: kW, and its mean cut | Runs of that with a needless wait |
|---|---|---|---|---|
| 0.7.0 | 14 | 31.2 | | |
| Before | 6 | 29.7 | 10.7, 22.5 | 0 of 47 |
| No room for contexts' bursts, anywhere | 13 | 32.7, on 32 seeds | 10.9, 26.8 | About half of 26 |
| **That, but a shallower cut still counts on such room** | 13 | 33.2 | 10.9, 23.5 | 1 of 48 |

The third row's cuts ran too deep. The margin for long prompts that come together is less by the room that open instances have, so it had grown by what the fewest had lost.
That is right for the deepest cut, and it keeps the offer where it was. A shallower cut has such room. The count of instances that must stay switched on, or that an autoscaler is asked for, has it too.

| Larger sites, before and after | Offer, kW | Firm | Declines a request |
|---|---|---|---|
| `faults/slow-search` at 0.5, the whole offer, on the first seed | 783, 794 | Both, in 9.3 and 9.4 s | 0.2, 0.3, and 0.6, 1.2 as the faults begin |
| A unit, for 90% of its offer | 1,605, 1,619 | Both, in 7.5 and 7.6 s | 0.51, 0.48 |

The first of those rows is of the third design. So are one more seed at 0.5 and four at 0.15, which were all firm.
With the last, a unit's whole offer was firm through the slow network and its stalls, on both seeds that were run: 1,624 and 1,682 kW, in 8.5 and 8.6 s. A site with no long contexts decides exactly as before.

### Not at a site with peers

With the change, three of `fleet/faults` at 0.04 broke a promise that they had kept, on their one seed. **So a site with peers keeps the old room, and the smaller cut** (X10810). I did not show that either failure was more than chance.

- **A receiver refused one request beside guests,** after another had lost power. A grant counts on the fewest instances, so it is larger with the change.
- **In two, the same promise for 30 s was too low:** 60.7 kW, for a cut of 72.6. Seven other seeds were honest, and so were seven with the old room. On the first seven seeds, 90% took 9.7 s on average, and 9.6 with that room.

That promise showed a fault of the forecast, which is still there. It counts a stray for each long context that is being read, even where those are being sent away.
Counting only those that stay raised the promise to 63.9 kW, which is still 12% low. It also raised that site's offer from 28 kW to 30, and had run on one seed, so it was taken back (`e6b8a09e`).

**Still in the way:** at this size a pool's share of contexts wanders about a quarter, so it can give up its lanes in the middle of a cut. Its gates then decline 3 to 8 proposals a request, and its offer jumps by several kW. The noise also still counts a context as read within one second, which is part of why a cut of 11 kW is held at 23.
