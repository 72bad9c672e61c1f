# Weights for revisions

## The problem

On a real cluster, one new pod in nine got 51% of requests once it was the packed one, and 86% in a cut. Lanes are uneven on purpose, so a count of pods says nothing of a share.
It errs the other way too: in virtual time, 5 instances of 100 got 1.9% in one cut.

All figures below are from simulated accelerators in virtual time, on `production` at a tenth of its size, cut at 150 s by its whole offer. [The manual](../docs/canaries.md) has the main table.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Routers filter each lane by revision | One canary pod cannot be in every lane, so it would get only short answers or only long ones. That is no test of it |
| A pool for each revision, each with lanes | It should keep nearly the whole offer at any weight. But pools are also what classes, moves, leases and the backlog name, and each would need a second level. It is the next step if sites stay at middle weights for long |
| Pin the canary, as for adapters | It stays awake, but its lane still decides its share |
| **Steer one revision, and set the others aside as keepers are** | The offer falls by somewhat more than their weight |

Routers draw by the conversation's hash, with no feedback. Correcting the share would move conversations between revisions, and routers would have to agree.
So one busy `prompt_cache_key` can break a weight, and status says so. Chance matters at small weights: at 1%, a minute's cut gave 0.73 to 1.23%.
The weights travel in the plan, so routers and the forecast change together, and routers keep them with no controller.

A canary keeps a fixed count of instances open. Shrinking that in a cut would add savings that the forecast does not know, which steering would give back by waking others.

## What each part gains

| Without | Offer, kW, at a weight of 0.25 (seeds 1 and 2) and 0.5 | |
|---|---|---|
| Nothing removed | 75.8, 71.4, 51.7 | The cut supports 2.9 to 5.7 kW more |
| The canaries' share taken from the forecast's traffic | 71.3, 67.6, 34.1 | The main revision keeps room for work that never comes |
| Their wander in the forecast | 75.6, 74.1, 52.5 | Still firm in these runs, with only 1.6 to 2.1 kW to spare |

Keepers ignore feeds' ceilings, since they are scattered. A canary is often one rack, so it has a budget on each feed. Without it, `TestAFeedsCeilingComesBeforeAWeight` draws 117.9 kW under a ceiling of 108, and with it 107.7.
The budget is the canary's fair part, and is cautious: under a ceiling that capping other pools could just have met, a weight of 25% got 21%.

## A wrong guess

The steered revision was first simply the heaviest. A rolling update with a weight of 1 then steered 2 instances of 100. The offer fell from 108 kW to 2.4, and was not firm.
It must now have a third of the instances that its weight would give it, and that case offers 106 kW, firmly.
That has a price. With 80 instances at a weight of 5%, the share in a cut went from 5.1% to 9.1%, with a warning, while the offer went from 2 kW to 39.

Instances beyond a revision's weight stand idle, and so give nothing to cut. With a weight of 1 on 30, 40 and 70 instances, the offer was 30, 20 and 68 kW, each firm.

## Other traffic

Seed 1, with 5 instances and a weight of 5%. All were firm, with nothing late or refused.

| Scenario | Share before and in the cut, % | Offer with no weight and with it, kW |
|---|---|---|
| `workloads/mooncake` | 5.0, 5.4 | 54, 50 |
| `workloads/bursty-keys` | 5.2, 4.9 | 84, 109 |
| `fleet/site/ready` | 5.0, 4.8 | 122, 120 |
| `fleet/site/resold` | 5.1, 5.0 | 96, 86 |
| `production` with `save` and a commitment of 50 kW | 4.9, 4.5 | 59, 58, and it draws 1% more |

With no weights, `power.csv` and `history.jsonl` were the same to the byte as before, in five scenarios with keepers, feeds, `save` and faults.

## The rules in detail, as of 0.6.0

| Weight | Instances of 100 | Share in a cut, % | Offer, kW |
|---|---|---|---|
| None | 5 | 1.9–4.7 | 102–108 |
| 0.05 | 5 | 4.4–5.2 | 95–100 |
| 0.05 | 30 | 4.4–5.2 | 59–68 |
| 0.5 | 50 | 49.7–50.7 | 48–54 |

These are from simulated accelerators in virtual time: `production` at a tenth of its size, seeds 1 to 3, cut for 60 s by its whole offer.

With a weight of 0.05, a simulated site's offer fell from about 105 kW to 97 if the canary had 5% of the instances, and to 64 if it had 30%.
