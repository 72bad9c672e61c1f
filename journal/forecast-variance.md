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
At 4.5 a cut of 60 kW on 100 instances was planned 9% too deep, which an existing test forbids. `bursty-keys` at a tenth of its size still dips: a minute of errors does not contain its largest bursts.

## Status

- `holding` was said from one plan's estimate. In a fleet of 20 large instances that can be an instance ahead of the truth, so a cut must now have been there for 0.7 s.
- The cut that can be delivered at 30 s is half a standard deviation under the mean. At a tenth of Larkspur the mean was unbiased on four seeds, but a fifth, smaller drill was 11% high, and high is the worse error.
