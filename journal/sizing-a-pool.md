# Sizing a pool

All figures are from simulated accelerators in virtual time, at a twentieth of Larkspur (125 requests a second), with one seed. A size is written large/small.

## The problem

An autoscaler goes by load, and the offer is made of instances that have almost none. Larkspur's traffic fits on 20/9 of its 50/200. On 10/20 it offers 2 kW, and on 50/200 it offers 76.
A cut makes this worse: it empties most instances, so an autoscaler would remove them just before the traffic needs them back.

## What was chosen

`allocate/sizing.go` gives each pool the larger of two sizes, plus a tenth, since an HPA ignores smaller differences.

- **For traffic:** the fewest instances that meet the latency targets, over 0.75, plus two.
- **For the commitment:** the offer is what spreading draws less what a cut must leave busy. The planner already models the first for any number of instances, and the second depends little on that number.
  So it searches for the least instances per running answer, alike in all pools, at which the present forecast would offer the commitment and a tenth.

Three other forms were rejected on paper, and not built:

| Form | Why not |
|---|---|
| The instances that the plan keeps busy | It never exceeds what the pool has, so it cannot ask for more. It also collapses in a cut |
| The present size, times the commitment over the offer | The offer is steered to the commitment, so the ratio is 1 at every size that is large enough |
| The cheapest mix of pools | It needs the price of an instance, which the config does not have |

## Does it settle?

Each round plays 185 s at a size, calls the commitment at 120 s, and takes the need just before the call as the next size. `TestPoolsOfTheSizeThatIsAskedForKeepTheCommitment` is a small copy of this.
These are the fourth rounds, from a start of 50/200 and of 10/20.

| Traffic | Commitment, kW | Sizes | Offers, kW | Firm |
|---|---|---|---|---|
| Larkspur | 0 | 20/9, 20/9 | | |
| | 15 | 38/14, 37/14 | 17, 15 | Yes |
| | 40 | 68/19, 68/18 | 45, 45 | Yes |
| | 150 | 179/50, 180/50 | 160, 160 | Yes |
| Production | 0 | 36/6, 36/6 | | |
| | 15 | 50/15, 49/15 | 27, 25 | Yes |
| | 40 | 74/15, 73/15 | 53, 55 | Yes |
| | 150 | 243/21, 234/21 | 182, 171 | Yes |
| Long reasoning | 0 | 18/7, 18/7 | | |
| | 15 | 34/12, 32/12 | 24, 19 | Yes |
| | 40 | 86/13, 76/12 | 54, 56 | Yes |
| | 150 | 586/60, 589/61 | 80, 75 | **No** |

No request was late in these. Only production with no commitment refused any: 4 of about 23,000. One third round, Larkspur's for 15 kW on 39/14, offered 14 and was still firm.

The last row's commitment is out of that traffic's reach. The need then runs to its cap of 1.5 instances for each running answer, although 180/22 already offered 62 kW. The model misses that with long answers, more instances also means more stuck ones.
`maxReplicas` has to bound it.

## What went wrong first

| Traffic's size | Production's size | Refused |
|---|---|---|
| Mean load over 0.75, plus one | 23/3 | 21 |
| With room for long prompts and bursts too, as a cut keeps, plus two | 36/6 | 4 |

I first guessed that the small pool of three was too coarse, and added only the second spare instance. At a fiftieth of Larkspur that still refused 12 of about 9,000. The room for prompts was what mattered.

The first study showed needs falling to 1/1 in cuts. It was reading the need after the scenario's traffic had stopped.

Not measured: pods that take minutes to load while traffic rises, pools with keepers or waiting work, and sites in a fleet.
