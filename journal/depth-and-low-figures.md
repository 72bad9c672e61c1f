# Cuts that are too deep, and figures that are too low

The [known issues](../docs/known-issues.md#offers-and-cuts) of these kinds have five causes. Each would be cured by being less firm or by overstating, which rank above them. All figures are from simulated accelerators.

## A margin for noise is as large as a small cut

This is X1004, C2, X4902 and X7001's depth. A firm cut C never dips under 0.9 C, so its aim is 0.9 C and 4.3 deviations of the noise. That is within a tenth of C only if C is over 21 deviations.

| Site | One deviation, kW | Least cut that is not too deep | Asked |
|---|---|---|---|
| 500 instances, plain chat | 1.8 | 39 | 15 |
| A saving site of 410 | 6.5 | 140 | About 12 |

Prompts make that noise faster than a plan can act, and prefill workers pass all of it to the meter. The margin is needed: on seed 41002 the saving site's cut of 21 kW dipped to 17.5, though it is held at 53. [Smaller margins](bugs/X1004-small-cut-overshoots.md) were not firm.

For X7001's needless waits, a backlog in a cut was given the margin of one deviation that arrivals have, in place of 4.3. On 18 seeds from 41000 that changed no figure, and none of them had such a wait. It was not kept.
We took X8502 for that margin counted twice, but it has [another cause](bugs/X8502-downgrades-beside-jobs-that-could-wait.md).

## A tenth of a short cut is less than its error

This is C5's low figures, X7552, and X4902 on groups. A figure with an error of one deviation is within a tenth on both sides, at two deviations, only for a cut of 20 deviations. That is 11 kW on a site of 265, and most short cuts after a quiet spell are under it.
One instance or one group is such an error too. [Each smaller margin](bugs/C5-promise-after-quiet-spell.md#a-last-attempt), and [each rule for that instance](bugs/X7552-one-instance-decides-a-small-promise.md), gave figures that were too high.

## Two states of the site give the same inputs

| Issue | The two | If the better one were assumed |
|---|---|---|
| X7551 | Cooling is stronger than the config says, or other load fades as slowly | [Fading load counts as cut](bugs/X7002-fading-load-becomes-a-cut.md) |
| F3 | A lost peer's clients are coming, or only its link is down | [Promises of 17 to 39 kW, for 5 to 15](bugs/F3-promise-ignores-a-lost-peers-clients.md) |
| C5, with no controller | Traffic has doubled, or a router has taken over another's clients | [The cut is short](bugs/C5-no-controller-after-traffic-changes.md) |
| C6, longer answers | Nothing has changed, or answers that are still young will run ten times as long | This one is assumed. To allow for it at all times would [offer 31 kW in place of 106](bugs/C6-offer-after-traffic-changes.md) |

## Work that is not done cannot be cut

With affinity (C6), cached prompts are not read again, so [the baseline is lower](affinity.md#what-is-left) by more than the cut is. We tried charging four times as much for going to a home that a cut would close.
On the test's 24 seeds, the share of the cut that was kept fell from 88 to 85%, and reuse from 85.8 to 85.0%. So those visits are not what costs the cut, and it was not kept.

## Jobs share instances with other work

A backlog that fills its pool (X4802) runs beside answers that cannot wait, which keep those instances awake. [Keeping jobs apart](work-that-can-wait.md#still-weak) raised the offer, but left jobs waiting beside room. [Keeping other work off their lane](bugs/X4802-backlog-offered-at-half.md) lowered it.
