# A short cut's figures were wrong after a quiet spell, and on a small site

**Found by** the random fault schedules, and the six seeds of the shipped scenarios. All figures are from simulated accelerators.

**How it showed.** With traffic 5 to 25 s old, `deliverable_kw` was up to 6 kW high or 16 low, on a site of 265 kW. A site of 100 instances promised up to 19% too much. A cut near zero was given up to 1 kW too high.

**Causes.**
- A small site averages its rates over 20 s, so 20 s after a jump it knew two thirds of the traffic. It kept too few instances awake, and the overflow woke more.
- A young kind moves down through the tiers. Each flow that it left knew lengths only up to its own oldest answer, and guessed a tail for the rest.
- The forecast has the fewest instances awake, and a pool that is packed so tightly has about one more. That was 1.1 kW on both 100 and 200 instances.
- Nothing allowed for an error that is over a tenth of the figure.

**Fix.**
- A CUSUM test on each class's requests and prefill finds a rise within about 3 s. The rates then forget what came before it, and the rise is not counted as a burst. A fall is not looked for, since too high a rate is safe.
- A flow whose kinds have left goes by the flow that they left for.
- Until its hold, a short cut's promise leaves out one instance. Both of its figures are then no more than a tenth over two standard deviations under their mean. This replaces leaving out a tenth of the fall after the deadline, which was a fit.

| Runs that are over 10% out, of 205 idle starts from seed 4000001 | Promise high | Promise low | Cut high | Cut low |
|---|---|---|---|---|
| Before | 6 | 55 | 9 | 17 |
| With the flows' lengths | 8 | 35 | 8 | 22 |
| And the rates | 0 | 66 | 13 | 21 |
| And the rule for doubt, without the tenth | 0 | 53 | 0 | 61 |

The rates' lag had hidden low errors, as well as causing high ones. On 100 instances, high promises went from 8 of 84 seeds to 1, and low ones from 3 to 17: the truth there varies by 6%, so a tenth either way cannot always be met.
With 2.5 standard deviations no more were mended, and 20 were low where 13 had been.

**Tests.** `TestAShortCutIsNotOverstatedAfterAQuietSpell`, `TestARiseInTrafficIsLearnedWithinSecondsAndIsNoBurst`, `TestSteadyTrafficIsNotTakenForARise` and `TestAKindSpeaksForTheAnswersThatItLeftInAnotherTier`.

**Cost.** A short cut near zero is given about 1 kW low on this site. After an idle start the cut at 10 s is 2.6 kW less, with the same cut at 30 s, and the mean offer is 3.0 kW for 3.7.

**Still open, on the low side.** Until the first of the longest answers ends, nothing shows that they are capped, and the guessed tail keeps up to 12 instances too many awake at 30 s. A lighter guess would overstate on heavy tails.
At the deadline the scorer allows a tenth of the true cut and no noise. On a tenth of Larkspur, 15 s after a quiet spell, the cut then is under 10 kW and moves by 10 kW a second, so a status would have to be right to a few hundredths of a second.
`TestThePromiseIsRightJustAfterAQuietSpell` is expected to fail.

## A small cut's aim was promised

That case of a tenth of Larkspur also erred high. Its cut of 8 kW is aimed at about 20, and status promised the aim, about which power wanders by 3 kW: 4 of 12 seeds were over a tenth high.
The rule for doubt now covers the aim too, and none of the 12 is. The test is `TestASmallCutsPromiseAllowsForItsWander`. The cost is more promises that are too low.

## Why the rest stays open

The estimates were set beside the truth before any margin, on the idle starts among 1,000 schedules from seed 7000001.

**The cut at 10 s** has no bias to take out: in 123 runs its error is -0.1 kW on average, with a standard deviation of 0.9. That is the figure that the margin uses. A tenth of a cut near zero is less, so one side or the other must fail.

| Standard deviations of margin | 0 | 1 | 2, as shipped |
|---|---|---|---|
| Too high | 5 | 1 | 0 |
| Too low | 19 | 24 | 35 |

**The promise's** median error is -0.2 kW, but one in ten is over 9 kW low. In those the oldest answer is 600 to 900 tokens long, and the guessed tail has 4 to 8% of answers pass 1,500, where none does.
A kind with such a tail gives the same reports until then, so a lighter guess would overstate for it.
One was tried, in which the rate of ending goes on rising as it did over the last two octaves. One in ten was then 2 kW low, but low promises fell only from 43 of 73 to 37, and high ones rose from 1 to 2. It was not kept.

**On 100 instances** the forecast's error is as large as it says: 1.1 and 1.4 kW, on a cut of about 20. So the few promises that are too high are chance, and only a wider margin removes them. It was not kept, since it makes most promises wrong.

| Of 329 short cuts of `new-keys` and `production-with-faults` at a fiftieth, worked out from each run's forecast | Too high | Too low |
|---|---|---|
| Two standard deviations, as shipped | 7 | 92 |
| And a spare instance in each pool | 6 | 116 |
| 2.5 | 3 | 163 |
| Two, with the spare instance's own variance | 2 | 199 |
| Three | 1 | 229 |

## A last attempt

Nothing here was kept, since each gain came with errors that are too high. The runs are commands 7 to 17 s after a jump on a tenth of Larkspur, 44 for each workload, unless others are named.

**The same tail is too heavy for one traffic and too light for another.** Before any margin, the forecast for 30 s is up to 14 kW too low on plain chat, and up to 15 too high on the production mix. Only the margin keeps the latter honest, so a lighter guess is ruled out.

**A small cut's promise** is its aim less two deviations of the noise, and is about a fifth too low. But in a steady hold of six workloads, a second's mean is over 1.3 deviations under the aim about one time in 40, and 1.8 on the production mix.
A promise that was right on plain chat would be too high that often.

**The cut at 10 s** is estimated with an error of -0.25 kW and a standard deviation of 0.55, on 358 idle starts of the fault schedules, played without their faults. In 68 of them the true cut is under 5 kW, so a tenth of it is less than that error.

| Standard deviations of the meter's miss | 0 | 0.5 | 1 | 1.5 | 2, as shipped |
|---|---|---|---|---|---|
| Too high | 9 | 2 | 1 | 0 | 0 |
| Too low | 42 | 55 | 78 | 99 | 122 |
| Runs with either figure wrong | 155 | 159 | 177 | 192 | 211 |

So no margin at all would mend only a quarter of the runs. One of 1.5 would be a fit to this meter, and was not taken.

**Being on time instead.** Status gives no figure for a cut that is there at 10 s. The 8 kW that are asked 15 s after a jump take 10.5 to 13.3 s, as the lanes start well inside the latency allowance and need a minute to use it up.
Starting them at its edge brought 4 of 12 seeds in on time. That spends an allowance which nothing has measured yet, and only moves the fault to a slightly earlier command.
