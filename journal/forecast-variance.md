# Margins as quantiles of one forecast

Figures are from virtual time on simulated accelerators, at a fifth of Larkspur with power multiplied by five unless said.

## The problem

0.3.0 had one margin for the offer, another for steering, two models of noise and five tests for `short`. They disagreed: a cut of a tenth of the offer was steered with a margin of 2% of itself, which was under the noise, and so was not firm.

## The variance

| Source | Model |
|---|---|
| Which closed instances will have emptied | Each is a coin with its own chance, worth one wake |
| Uneven prompts | The measured variance of a second's prefill |
| Long prompts that wake an instance, and instances that empty and fill between plans | Poisson counts |
| The model's own error | 1.5% of the forecast fall |

The two middle rows are scaled by how the forecast's past errors compare with them.

- **Each pool with its own scale** failed. One pool's burst is often steered out of the other, so only the site's error says what a cut risks.
- **A mean square** was too low. A cut is lost to a rare burst, so we compare fourth powers of the upward errors.
- **A bias that helps the offer** is not believed. A pool that draws less than expected now may not under a deeper cut, so only steering uses it.

## Checking the mean

We recorded the forecast at the command against true power, on eleven workloads. At 10 s it was 14 kW too deep on average, with a standard deviation of 23 kW against a modelled 28.
The excess was largest where power was still falling fast, so it was a delay. Counting 0.6 s from the command to the drain, not 0.4, and a model error of 1.5%, not 1.2, mended the one false offer at full size (1,171 kW for a true 1,148).

## Choosing the quantiles

With 2.5 standard deviations at the deadline and 4 in the hold, 292 of 300 commands were firm, and the offer was 93% of the truth.
Three of the eight met a tenant's tenfold change that came after the offer, or 4 s before it. Two met a burst of one key.

Four small drills then dipped under 90% once, one of them by 4.6 standard deviations. The hold's quantile is now 4.3.
At 4.5 a cut of 60 kW on 100 instances was planned 9% too deep, which an existing test forbids. Small fleets still dip now and then, because a minute of errors does not contain their largest bursts.
Which drill shows it changes with any edit: it has been `bursty-keys` at a tenth of its size, and `three-hours` at a fiftieth.

Three sets of 500 commands on new seeds then gave 486, 496 and 495 firm. In the first, five were firm but had a wrong status, which is mended below.

## Status

- `holding` was said from one plan's estimate. In a fleet of 20 large instances that can be an instance ahead of the truth, so a cut must now have been there for 0.7 s.
- The cut that can be delivered at 30 s is half a standard deviation under the mean. At a tenth of Larkspur the mean was unbiased on four seeds, but a fifth, smaller drill was 11% high, and high is the worse error.
- The estimate of power ran about 0.2 s ahead of the truth, and overstated the cut in 5 of 500 commands. We first gave the lesser of two plans' estimates, and then found the causes below.

### After an idle start

A tenth of Larkspur jumps from 2 to 250 requests a second, and is asked for 8 kW 15 s later. Status was out by over 10% on 10 of 12 seeds.
We split the error into its parts, on 40 idle starts at 4% of the size, where the site draws 270 kW:

| Part | Before | Cause | Change | After |
|---|---|---|---|---|
| Baseline | 0.6 kW high | It took each meter reading whole, so 0.2 s of doubt about the meter's delay became a share of the jump | While work moves fast, a small miss is left out of it | 0.0 to 0.1, within 0.2 |
| Power | Ahead by 0.2 s | A snapshot of the load, which misses brief requests, with a lag of 0.15 s | The energy that gates report, with the one lag of 0.3 s | Right on average, within 0.6 kW |
| The cut at 30 s | Up to 7 kW low | The longest answers have not been seen yet | None | The same |

That took away the bias, but about as many runs fail. At 10 s the true cut is passing through zero at 10 kW a second, so 10% of it is 0.3 kW, or 30 ms.
A status is up to 0.2 s old when it is read, and one instance is 1.3 kW. Moving each status on to the moment of reading, by the *true* slope, would pass about a third of the seeds.
We did not build that, since no operator could tell. Shifting status low would turn high errors into low ones, and pass no more.

Two more faults came from the first 30 s, in which cooling is taken as settled. Load that came in that time, and the gates' first test of their engines, were each taken for a step of the meter,
and the site was `degraded` for 15 minutes. The meter now sets the floor again until two readings agree on still work.
