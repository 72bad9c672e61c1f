# Status from the forecast that steers

All figures are from simulated accelerators and a simulated meter, in virtual time. A schedule is one seed of `ebbgate lab faults conditions/random-faults --scale 0.04`: a cut of 48 kW on a site of 265. The scorer was not changed.

## The problem

Status was over 10% too low in about 69 of 1,000 schedules. The goal was under 10, with no more too high, by deriving its figures from one forecast. **That goal was missed, and by the figures below it cannot be met at this size.**

## Why it cannot

Nine in ten of those runs begin idle, so that the baseline is mostly of a quiet site. The cut is then short, and passes through zero as the traffic's start moves from 25 to 45 s.
The scorer allows a tenth of the true cut, and nothing for noise. Of 1,000 schedules from seed 9500000, 23 have a true cut within 5 kW of zero at 10 s, and 10 have one at 30 s.

I gave those runs' true cuts to ideal estimators, which have no bias and a normal error, and counted their misses with status's own rule for margins.

| Standard deviation of the cut now, and at 30 s | Too high and too low in 1,000, with no margin | With a margin of one | Of two, as shipped |
|---|---|---|---|
| 0.57 and 1.5 kW, which is ours | 20 and 19 | 11 and 30 | 2 and 50 |
| 0.35 and 0.8 | 13 and 13 | 7 and 19 | 2 and 34 |
| 0.2 and 0.5 | 8 and 8 | 5 and 12 | 1 and 21 |
| 0.1 and 0.2 | 4 and 4 | 2 and 6 | 1 and 10 |

Power moves by 0.35 kW between the last reports and a status, whatever the model. One second's mean wanders by about 0.5 kW in the deepest cut, and no forecast knows the requests that will come 20 s later.
So a perfect forecast would miss over 20 in 1,000, and today's errors allow about 50. Steering up to a low promise would make it truer, but only by cutting less than the site can.

## What was changed

`planner/prospect.go` now gives every cut that status foretells: the lesser of the deepest curve and where steering aims. `deliverable_kw` is a quantile of that, and `forecast_cut_kw` its mean.
That replaced the second account of the aim in `forecast_cut_kw`, a margin of its own for fallen traffic (FS11), and a second estimate of the spare instance.

Then each error was set beside the one that status assumed, on commands beyond reach, from 7.5 to 10 s.

| kW, as mean ± standard deviation | Runs | The cut now | Assumed before | Now about | At 30 s | Assumed |
|---|---|---|---|---|---|---|
| The schedules' idle starts | 74 | -0.1 ± 0.6 | 0.7 | 0.5 | -1.9 ± 3.9 | 1.5 |
| Those at a fifth of Larkspur | 11 | -0.4 ± 1.2 | 2.7 | 1.7 | -1.7 ± 10.8 | 3.1 |
| The production mix at 0.02 | 30 | 0.1 ± 0.5 | 0.5 | 0.5 | 1.1 ± 1.5 | 1.3 |
| At 0.1 | 8 | -0.1 ± 1.1 | 1.6 | 1.3 | 3.6 ± 2.5 | 2.8 |
| At 0.1, saving | 8 | 0.3 ± 0.9 | 1.7 | 1.5 | 2.3 ± 3.7 | 3.7 |
| At 0.04, after an idle start | 22 | -0.7 ± 0.8 | 0.6 | 1.1 | 0.4 ± 3.6 | 3.7 |
| Agents with no tier at 0.15 | 3 | 3.1 ± 2.1 | | | 12.8 ± 2.8 | 11.6 |

- **The cut now had a margin for the wrong thing.** It was 0.8 of the meter's miss, which grows with the site. The real error is half of that miss, with about a third of the forecast's own noise, which is what has come since the last reports.
- **A steep fall was discounted twice.** The part that no report had shown was taken off whole, which was up to 6 kW at a fifth of Larkspur, and the margin came on top. It now counts, and adds to the error.
- **The promise's margin is right for steady traffic,** so it was left. That includes the site that saves, whose low figures are its noise.

## The result

These are the 1,000 schedules from seed 9700000, which had not been used.

| | Too low | Too high | Out by over a tenth of the command |
|---|---|---|---|
| Before | 73 | 2 | 28 |
| Now | 66 | 2 | 30 |

| Cause, now | Runs |
|---|---|
| Too low after an idle start: the cut at 10 s, or the promise | 60 |
| Too low with no idle start. The three that I traced had a leader that heard nobody, or had only just got its plans out | 5 |
| Still `short` of a cut that was met | 1 |
| `holding` was announced at 7 s, of a true 35 kW (9700485, not traced) | 1 |
| A promise that was high by other load that went off later, which the scorer adds back (9700135) | 1 |

On the recorded idle starts, giving the promise no margin at all would mend only 6 of 46 wrong runs. On the production mix at 0.02 it would raise those that are too high from 2 of 30 to 11.

FS11's mend had held only on small sites. It waited for rates that rest on 10 s, and a large site's never rest on more than 3.

## What failed

These are the 215 idle starts among 2,100 schedules from 9500000 whose traffic began after 20 s, and 22 runs each of two larger sites. A cell has the forecast's error for 30 s, in kW.

| | Wrong, and of those too high | The schedules | A fifth of Larkspur | The production mix at 0.1 |
|---|---|---|---|---|
| Before | 142, 3 | -1.4 ± 3.9 | -9.7 ± 13.1 | 0.8 ± 5.8 |
| **The margins above** | 124, 4 | The same | The same | The same |
| And learn from the last bins that answers have reached (`9dc1cd81`) | 124, 3 | -0.7 ± 3.3 | -5.0 ± 9.9 | -1.1 ± 4.7 |
| And guess the tail from the last three bins, not the last octave | 127, 6 | 0.0 ± 2.9 | -1.7 ± 7.6 | 1.1 ± 6.0, with two too high |
| The first, with running answers counted in every bin (`e91308c3`) | 125, 2 | -1.3 ± 3.7 | -3.1 ± 9.2, on 18 runs | -1.5 ± 6.5 |

I expected the tail of young traffic's lengths to be the cure. Better estimates of it shrink the worst errors, and mend no run: those runs promise a cut near zero. They also move every decision, so none was kept.

Beside agents, the estimate of power runs about 2% of the cut low while it falls. I had gates count a prompt's power for as long as it had no first token, in case misses went uncounted. On four seeds at 0.3 the error was 3.6 kW, for 3.8 without, so that is not the cause.

## What is left

- **Beside agents, two errors cancel.** The forecast for 30 s is about a tenth too high, and its noise is taken for far more than one second's mean shows. Mending only the noise would overstate. With no tier at 0.3 of a unit, and a command beyond reach, status was wrong in 1 run of 6, by a promise 13% too low. An [earlier six](one-price-for-a-context.md#what-stands-in-the-way-now) had 3 wrong. So few runs do not show a gain.
- **A leader that hears nobody, and a peer that is lost later (F3),** have [the same inputs as states that need the low figure](depth-and-low-figures.md#two-states-of-the-site-give-the-same-inputs). Nothing was changed for those.
