# Spending the allowances

Figures are from virtual time on simulated accelerators, at a fifth of Larkspur with power multiplied by five, unless said.
A run's median offer varies by about 15 kW and its truth by 40, so each figure is a mean over the runs named.

## The problem

The redesigned planner missed three checks narrowly: 1,140 kW on the production mix, 1,650 on plain chat, and a bias of 50 ms cost the day's least offer 20%.
The tables showed room that it had not used. The small pool drew 0.972 of spreading's power where 1.01 is allowed, long answers ran at 1.42 times spreading's pace where 1.5 is,
and plain chat's p99 was 1.28 times where 1.5 is.

## What each change gains by itself

| Change | Measured on | Gain |
|---|---|---|
| A gate passes on an answer's first 8 tokens at once | Hours 13 to 17 | Least offer 1,134 to 1,203 kW, median 1,299 to 1,331 |
| The Lean loop follows spreading's power | Hours 8, 12 and 15 | The small pool goes from 0.975 to 0.995 of spreading's power: 15 kW |
| Packed instances plan on 80% of their KV memory, not 75 | The same, and the production mix | About 10 kW. 85% gave 15 |
| Fill does not go under 1 | Hours 8, 12, 15 and 17, and the production mix | 14 kW |
| Long answers are timed as their clients see them, from 500 tokens | The same | Their pace goes from 1.42 to 1.46 times spreading's: about 10 kW |
| A packed lane's tail is taken as 1.17 times its mean on smooth traffic, not 1.35 | Plain chat at full size | Truth 1,655 to 1,686 kW |

### The sweep was spending the median's allowance

A gate reads most tokens in a sweep, every 48 ms. In hours 13 to 17 half of the large pool's answers have under ten tokens, and a wait of up to 48 ms smears such an answer's pace from 17 to 40 ms.
The median of the whole then follows the *mean* pace, which packing raises. So Bend fell to 0.1, long answers were sped up at great cost, and the ratio still sat at 1.07.

We found it by accident. To make the planner deaf to a bias in times, we left the waits out of its measure. The least offer rose by 77 kW, and the true ratio went to 1.18.
So the waits were real, and the place to remove them was the gate. With 8 tokens the ratio is 0.97 and Bend is 1. Sixteen or 32 gave nothing more.
Short answers also reach their clients up to 48 ms sooner. The cost is in [data-path](data-path.md).

That also mends the bias. The planner now counts waits only for answers of 9 to 500 tokens, and at most one sweep.

### Why a seventh loop

The count of busy instances used to be searched for on the forecast. That clips: when requests are few no count reaches the target, and in a burst the count is cut.
We tried without a loop first. A count equal to spreading's gave 0.969, and three times the vacancies 0.975. Adding 4% gave 0.994 on the day, but the shortfall differs with the traffic.
Lean replaces the search, so the code is no longer. We tried to drop Fill in exchange: the day gained 14 kW, which is why its floor is now 1, but plain chat lost 45.

Lean made the model of spreading matter, since nothing hides its errors now. It was 1.3% high for chats, whose turns the rival sends back, and about 0.5% for bursts.
Treating returning turns as placed at random took off 5%, and cost chats 50 kW, so 30% of them count. The aim is also lower by 3% of the busy or the empty instances, whichever are fewer.

## In a cut

- **Flexible overflow goes to the cheaper pool before it wakes an instance.** On `bursty-keys` at a tenth, 5 of 14 seeds dip under 90% of a 120 kW cut, from 7, and the mean least second rises by 4 kW.
  The rest are bursts of a third of the cut, which no margin at that size covers. The production mix is unchanged.
- **A wave of empty instances is filled at once.** The cohort lane counts as busy before its cohorts exist, so instances stood empty for 5 s just after a cut arrived.
  A term in proportion to the excess took the mean peak of a 1,200 kW cut from 1,270 to about 1,258 kW (12 seeds at a tenth; gains of 6 and 20 gave 1,265 and 1,255).

## With a commitment

| Option | Time with 1,200 kW on offer, six hours | Site power |
|---|---|---|
| A margin of 1.5 standard deviations | 76% | 5,984 kW |
| 3 standard deviations | 82% | 6,014 |
| Wake ten times faster than closing | 83% | 6,030 |
| Go by the lower of power and the baseline | 79% | 6,007 |

We ship 2.5, the same as every other margin. At 3 a tenth of Larkspur saved under 30 kW, which a test asks of it.

In hour 15, moving work ahead *lowered* the offer, from 1,247 to 1,180 kW, while it took the large model from 87% of flexible tokens. The loop assumed that moving always helps.
With fixed shares we saw that it helps only while the packed lanes have more instances than a cut keeps anyway: hour 12 gained 56 kW as they went from 39 to 22, and hours 14, 15 and 17 began under that floor and lost 70 to 100.
Past it, the move takes away the answers that keep the large pool busy. The loop now stops there.

## What the first full study then showed

On fresh seeds we had spent too much. Long answers ran at 1.50 to 1.51 times spreading's pace on two of ten production runs, and the small pool's p99 was 1.54 times in the night.
The sweep's noise had hidden that tail. It comes in spells, and a loop that is symmetric settles on the median spell.

| Option | Result |
|---|---|
| Aim for 96.5% of the long answers' allowance, not 98 | Kept. 1.41 to 1.47 over the day, but one production run in ten is still just over 1.5 |
| The tail's trim falls three times faster than it rises | The night's p99 goes to 1.39 to 1.42, but plain chat's truth fell to 1,557 and 1,631 kW on two of three seeds |
| The same, by how bursty arrivals are | One night still had 1.51 |
| The same, only where the tail's spread is at its most | Kept. 1.28 to 1.41 on four nights |
| Under a commitment Lean was frozen, and the small pool drew 1.013 | It now fades to 0 then: 1.000 to 1.008. Letting it run, or spreading that pool, gave up to 1.017 |

Hour 12's least offer was 907 kW, where the earlier study had 974 on another seed. That had been luck: the earlier planner gives 779 to 887 on three more.
Its dips last 2 s, and come from bursts of answers that just outlast the deadline.

Two changes were measured and are not shipped:

- **Estimating power for the plan's own time,** not 0.1 s on. It mends `patel`, whose status is 20 kW ahead in the first second of 2 commands in 500.
- **Timing answers of over 64 tokens as their clients do.** The profile's pace is 1 to 4% slow. It gained 40 kW on `heavy-tail` over 14 seeds.

Each shifts every seeded drill. With both, `admission/slow-engines` had one late answer, `faults/peak-with-faults` at a fiftieth had 34 with a gap of 3.3 s, and the test of affinity missed its bound by 1%.
Neither change touches those paths, so the faults should be there without them, on other seeds. They are not traced. Most shifts of this kind turn up two or three such misses among about 80 small drills.

## Tried, for nothing

- **Handing an instance over.** A router that has just finished a request that ran alone sent its next quick one there, without waiting for a plan. It gained 0.1% of power and 6 kW, within the noise.
  One router has only two or three such requests a second, so it is hardly faster than the plan.
- **Sizing lanes from the long answers' pace** instead of the median's: 12 kW less.
- **A faster or wider tail loop.** Plain chat gained 30 kW, but `bursty-keys` broke its p99, at 1.55. The loop rises between bursts.
- **Telling smooth traffic by spreading's own tail.** Bursts do not show there. It takes the variance of arrivals too.
- **Filling vacancies faster before a command.** Power went from 0.981 to 0.989 of spreading's, and the cut did not move: on plain chat a filled instance is as likely stuck.
- **Smoothing the offer's dips.** Over 48 commands, how far the forecast had just moved said nothing of its error (r = -0.03). The wander is the traffic's.
- **Letting the doubt about a lengthened tenant fade** instead of ending at 30 s. The errors come from lengths that nobody has seen yet.

## Wrong guesses

- We thought that the small pool's 3% was worth 45 kW. Its last instances are filled by long answers, which a cut cannot shed, so it was 15.
- We thought that the Heavy lane ran at 40 ms a token. On the day it is bound by KV memory, at about 30.
- A test on three seeds said that `heavy-tail` had lost 10%. Twelve seeds gave 1,295 kW against 1,311.
