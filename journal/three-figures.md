# Three figures for a cut

All figures are from simulated accelerators and a simulated meter, in virtual time. A schedule is one seed of `ebbgate lab faults conditions/random-faults --scale 0.04`: a cut of 48 kW on a site of 265.
The scorer's rules for status were not changed.

## The problem

In 0.5.0 one number served for steering, display and proof. [Each cure for overstating](honest-status.md) made it lower, and an operator could not tell a margin from a measurement.
Package `metering` had 1,955 lines, many of which patched stored floors whenever a late meter changed the level. Status was dishonest in 93 of the 1,000 schedules from seed 9000000: 4 high and 89 low.

A review proposed three unbiased figures, with `delivered_kw` as the lesser of the metered and the engines' own cut. It expected that to cure most of the low readings. It had not been tried.

## The proposal, measured

These are the same 1,000 schedules. The three new rows share one estimator.

| `delivered_kw` and `deliverable_kw` | Too high | Too low |
|---|---|---|
| 0.5.0 | 4 | 89 |
| The plain lesser of the two cuts, with no margins | 24 | 129 |
| The metered cut carried forward by the engines' change since the reading, with no margins | 12 | 55 |
| The same, with margins on a short cut's first 30 s, as first set | 5 | 79 |

The second row is the commit "Try delivered_kw as the plain lesser of the metered and own cuts, with no margins". The third is that commit without its change to `judge`.

**The plain lesser loses.** At the deadline a short cut still deepens by 3 to 5 kW a second, and the reading is nearly 3 s old. Carrying it forward mends that by itself: 123 low cuts became 16.

**Removing the bias does not reach 1%.** With no margin at all, 5.5% are low, and three times as many are high as before. That was the review's wrong guess, and mine.
Nearly all of these runs begin idle, so that the baseline is mostly of a quiet site, and the cut at 10 s is near zero. The scorer allows a tenth of the true cut there, and nothing for noise.
Of the idle starts among 3,000 schedules from seed 9001000, 314 were short at the deadline with no warning:

| | Mean error | Standard deviation |
|---|---|---|
| `own_cut_kw` | -0.05 kW | 0.66 kW |
| The proven cut, before its margin | -0.17 kW | 0.71 kW |

| Margin, in the meter's miss | Cut high | Cut low | Promise high | Promise low |
|---|---|---|---|---|
| None | 12 | 33 | 12 | 64 |
| 1 | 2 | 61 | 6 | 93 |
| 1.5 | 1 | 81 | 5 | 98 |
| 2, as in 0.5.0 | 1 | 102 | 4 | 107 |

The promise's margin also leaves out one instance, in all rows but the first. Its columns count other load that came later, which the scorer excuses.
The own cut has no bias left to remove, and is out by a quarter of a percent of the site. The promise is lowest where traffic is seconds old, and [the tail of its lengths is unknown](bugs/C5-promise-after-quiet-spell.md).

So the margin stays on the two fields that are promises, and the three new figures have none. I first took 1.2 of the meter's miss for the cut. Then 2 of 1,500 other schedules were about 1 kW high, so it is 1.6.

A small cut is aimed far past what was asked, and its promise is that aim less a margin for its noise. These are 80 cuts of 8 kW on a tenth of Larkspur, 15 s after a quiet spell:

| Deviations of the noise | 0 | 1 | **1.5** | 2, as in 0.5.0 |
|---|---|---|---|---|
| High | 24 | 6 | **0** | 0 |
| Low | 4 | 9 | **40** | 72 |

One deviation is wrong least often. It lost because its errors are the kind that status must not make. In that case the cut at 10 s is -1 to -15 kW on a site of 700, and moves by 10 kW a second. No status is within a tenth of -1 kW.

## The result, on unused seeds

| Seeds from | Code | Too high | Too low | Of those, by over the traffic's noise of 7 kW |
|---|---|---|---|---|
| 9500000 | 0.5.0 | 3 | 72 | 20 |
| | New, before the last two changes | 4 | 69 | 17 |
| 9600000 | 0.5.0 | 3 | 75 | 25 |
| | New | 5 | 68 | 20 |

**Both goals were missed:** none too high, and under 1% too low. The counts differ from 0.5.0's by no more than chance. What was gained is figures that can be read apart, and the faults below.
Of the nine that were high, four said `holding` before the meter showed other load. Three promised a cut that a later fault then lowered. In one, the scorer adds back other load that went off, though steering made up for that.
The last promised -0.2 kW for -0.4. Of the 69 that were low from 9500000, about 66 began idle.

Firm kW at a fifth of the size, on five seeds, was 319, 236 and 290 kW for plain chat, the production mix and a terse hour of the day. 0.5.0 has 319, 235 and 290.

## What replaced the mechanism

- **A level and a drift.** The floor was one number, copied into the history and each command, and a first reading had to move every copy. Those copies now hold only the drift. A new level is one assignment, and corrects their past for free.
- **A basis for each command.** What its baseline was made of is recorded once, and a command that keeps the baseline keeps the record. Each figure is a function of that record and the present estimate.
- **Evidence.** `holding` is announced only when a reading itself shows 90%, if the meter works. That is 2 to 3 s later. It does not stop an announcement just after other load comes on: it only moves the moment.
- **[Accelerator ids](accelerator-ids.md)** replaced the guesses about foreign work and overlaps.

The package has 1,725 lines, where 1,100 were hoped for. I switched off 19 of its rules, one at a time. Twelve each failed a test of their own. Of the other seven I deleted two: the check that a step moves with the scale, and the mean of small lasting rises.
The rest are a few lines each, for noisy or slow meters and for baselines given in a cut. The rules for broken meters are the bulk, and having three figures makes none of them needless.

## Faults that were found on the way

| Fault | Cause | Before | After |
|---|---|---|---|
| A split of 3 s made a sound meter `suspect`, and left a false step | When silent machines returned, the guess that they had woken was moved into the floor. Now only readings move it | 17 of 24 splits of half the site | 0 |
| Status ran ahead of a very steep cut's first half second | It took reports to be 0.1 s old at a plan, and they are 0.05 | 22 of 40, at the worst moment | 1 |
| A baseline over a spell with no leader was 1.4 kW high | The gates' past ignored that power lags load, and had the latest cooling throughout | Seed 4000861 | Passes |
| A step of the meter that an outage hid was credited as cooling | It had widened the band within which that is allowed. The bound is now 1% of the site | 52.6 kW for 45, on seed 9000596 | Passes |

A machine that joins in a cut now comes off the claim at once, until a later reading has seen it.
On a site of 13 instances, a change of leader in a cut still sets readings aside for a moment in 4 of 48 runs, with no lasting step.

## A given baseline that only the model disputed

[Two earlier tries](bugs/X2502-true-baseline-stays-disputed.md) were undone, since load that came on after the command could bear out a false baseline. This one differs in three ways.
Only a meter that was down at the command may bear it out, and only in its first 5 s back. It must show the given figure to within 3%. And the cut is then counted from no more than the meter showed.
Load that comes on between the command and the meter's return, and happens to be that size, still passes. Both the engines' own cut and the metered cut from the contract's baseline are then whole, so `holding` is true of both.

## A short cut's promise on 100 instances

After these changes, three more of the shipped scenarios' seeds promised 11 to 16% more at 30 s than came. Each is the production mix on 100 instances, where one large instance is 7% of the cut.

| `production` at 0.02 | Too high, of 100 seeds | Too low | Mean promise and truth, on 24 seeds | Deviation of the difference |
|---|---|---|---|---|
| 0.5.0 | 1 | 18 | 19.5 and 20.0 kW | 1.1 kW |
| Now | 3 | 14 | 19.8 and 20.0 | 1.4 |

The promise has moved about 0.3 kW toward the truth, so it is low less often and high more often. Neither count differs by more than chance. Undoing the new sizing of the fewest instances changed none of the three seeds that were high.
A band of 10% is under two deviations here, so no margin ends both kinds of miss. The three seeds are expected failures of C5. Which change moved the promise was not found.

## The rules in detail, as of 0.6.0

Status says `short`:

- At once, if the cut forecast for 30 s after the command is under 97% of it.
- As soon as the cut is forecast to miss 90% at 10 s, and from 9.3 s if the cut is not surely there.
- After 10 s, whenever the cut is not clear of 90% by the meter's noise and what silent machines may draw.
- After 30 s, whenever it is under 97% by more than the traffic's noise.

A cut that is there is `shedding` until [the meter shows it too](../docs/power.md#the-three-figures-of-a-cut), and for 3 s if it was missing after its deadline.

In a short cut's first 30 s, `delivered_kw` and `deliverable_kw` are promises, so they err low. Each is within a tenth of the truth even if that is two standard deviations under its estimate, and `deliverable_kw` leaves out one instance. `own_cut_kw` and `forecast_cut_kw` have no such margin.

A machine that stops reporting is taken to draw what it last drew, or to drain if routers still reach it. A leader that hears nobody plans from the last reports or, if it is new, leaves nodes to their schedule.
