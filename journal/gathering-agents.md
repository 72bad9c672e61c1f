# Where a site of agents spends its power, and gathering its turns

All figures are from virtual time, on simulated accelerators and a simulated shared tier, in kW or instances for a whole unit. The traffic is that of [one price for a context](one-price-for-a-context.md), with a herd of 200 agents about every four minutes.
`go run ./bench/agents -where -hold 360 SCENARIO` prints the tables. The variants that were tried are environment variables at `e8a732cb`.

[A later entry](the-offer-of-a-site-of-agents.md) has the present figures, and [another](jams-on-a-tiers-links.md) mends the prompts that started twice.

**The goals were not reached, and the depth went down.** Part of the old depth was a padded baseline, and part was spent on fewer late turns. [The result](#result) has each share.

## Where the time and the power go

This is one unit at full size, on seed 21, asked at 600 s for more than it can cut. The limit is the `floor` policy, which admits nothing after the call. It ran beside an earlier build of the gathering (`8d7e0bb1`).

| Cut, kW | At 10 s | At 60 s | From 300 s | Baseline |
|---|---|---|---|---|
| Floor | 1,383 | 2,055 | Not run | 6,481 |
| Before (`6984aa39`) | 923 | 1,137 | 1,259 | 6,528 |
| After (`36abba5b`) | 957 | 1,031 | 1,191 | 6,480 |

| The large pool: before, and after | Before the call | At 10 s | In the hold | Floor at 10 s |
|---|---|---|---|---|
| Instances with work, of 1,900 | 1,479; 1,503 | 754; 685 | 641; 654 | 508 |
| Those with one answer | 735; 1,105 | 248; 156 | 27; 26 | 404 |
| Those with an answer that outlasts 10 s more | 686; 574 | 584; 532 | 568; 582 | 318 |
| Reading prompts, in instances | 151; 162 | 166; 177 | 151; 164 | 0 |
| KV memory of those with work, % | 20; 22 | 40; 49 | 67; 68 | 21 |
| Loaded, millions of tokens a second | 7.0; 9.9 | 8.2; 8.6 | 9.6; 9.5 | 0 |
| Its power, kW, of which 923 is idle | 2,927; 2,872 | 2,058; 1,982 | 1,907; 1,937 | 1,582 |
| The small pool's, of which 46 is idle | 135; 135 | 73; 73 | 74; 76 | 56 |

So before the call an instance is idle for 22% of its time, reads for 8% and decodes for 70%. In the hold those are 66, 8 and 26%. Nothing waits for a disk, and a load holds no step up.
An instance with any work costs 1.24 kW, and one that reads 1.05 more. Nothing else matters.

| Before, and after | Half | 90% | The last |
|---|---|---|---|
| Seconds until an instance has ended what it had at the call | 9.2; 6.6 | 84; 62 | 575; 635 |

The last were last for more work: one answer of many thousand tokens. They cost nothing, since new work needs more instances than they hold.

| Long turns: typical / slowest 1%, s | Before | After |
|---|---|---|
| First token, before the call | 0.8 / 8.7 | 1.4 / 8.8 |
| The whole turn, before the call | 6.4 / 72 | 7.2 / 83 |
| First token, in the hold | 1.4 / 9.0 | 1.4 / 9.0 |
| The whole turn, in the hold | 9.5 / 99 | 9.8 / 102 |

With no tier, at 0.3 on seed 11, 1,113 instances have work in the hold, 453 of them one answer, and their KV memory is 30% used. Tied turns wake 55 a second.

## What that chose

1. **At 10 s, 683 of 754 busy instances were stuck** with an answer from before the call. So the work had to be done before it.
2. **The forecast was low at 10 s,** by about 70 kW. It kept 208 instances awake with only new work, and there were 70.
3. **The hold** had 640 instances where the KV memory would fit on 460.

## Gathering

An answer alone outlasts the deadline with a chance of about a third. The baseline fixes how many instances are busy, so the best arrangement is the most uneven: most answers alone, and the rest on as few instances as the allowed pace permits.
Kinds tell the answers apart a little. The half of the work that is likeliest to end in time, by kind and effort, outlasts the deadline with a chance of 0.26, against 0.32 for all.

| Between cuts, at 0.15 on one seed | Busy | Stuck |
|---|---|---|
| The rival | 1,507 | 704 |
| Prices as they were | 1,523 | 664 |
| Contexts take the lanes. They then mostly go home | 1,469 | 738 |
| A credit for time alone, with a loop of its own, at weights of 1, 3 and 6 | 1,509; 1,543; 1,550 | 657; 644; 628 |
| **The lanes' own rule for running alone, and a heavy charge for outlasting the deadline** | 1,600 | 609 |

The loop of its own saturated: every turn wanted to be alone, and routers collided on the same vacancies. The chosen form asks the gate to accept only if it is still empty, and needs no new loop.

Ten calls in one run at 0.2 gave these means. One call's cut varies by about 40 kW.

| Each on top of the last | Baseline | Power at 10 s | Offer |
|---|---|---|---|
| No gathering, with the other changes of this entry's first build | 6,396 | 5,542 | 734 |
| Gathering | 6,424 | 5,507 | 828 |
| A step of 0.8 of the allowed one, not all of it | 6,425 | 5,509 | 824 |
| 80 quotes, not 24, with a step of 0.9 and a charge for far moves | 6,416 | 5,474 | 823 |
| 24 again, and no charge for closed instances, which was worth about 25 | 6,414 | 5,526 | 824 |

Half of the gain in stuck instances is lost again. Gathered instances are full, and each instance can have only one or two loads under way. So the first seconds' turns need about 300 instances at once, and some of those would have emptied.
**It costs agents 12% more time a turn between cuts,** and the tier more writes.

**The forecast** now follows new work as it fills one instance after another (`neverFilled`). Over 16 calls on two workloads, it was 17 kW under the true cut at 10 s. Extending that to the later horizons raised the offer by 42 kW.

## The baseline was padded

Gathering first raised the baseline by 100 kW and lowered nothing. The model of spreading counted a turn as returning only if it went home. So every move made the modelled rival seem freer to spread, and the planner woke instances to match.
It had been so before, by less. The scorer's mean begins while caches are cold, which hid it.

| The large pool in the two minutes before the call, five seeds at 0.3 | kW | Over the rival |
|---|---|---|
| The sticky rival | 2,857 | |
| Before | 2,889 | +1.1% |
| Gathering, with the old model, on seed 11 | | +4.4% |
| After | 2,842 | -0.5% |

The planner also took an instance that only loads to be decoding. With 100 such instances that saturated the forecast's bias, and halved its measured noise. Gates now report it.

## Herds

With the better forecast, one offer of 924 was firm for only 907. A herd came 104 s into the cut, and took 300 kW of it for ten seconds. The old offer had survived those by being too low for other reasons.
The planner now remembers the largest rise in long prompts, up to a doubling, and keeps that margin. It costs about 20 kW of the offer at 0.3. At full size it is the margin that binds, so the offer does not grow with the site as it did.
I first gave the margin for chance no spare room either. That cut a small site's offer to under 4% of its power.

## Late turns

A load needs both machines' links at once, so it can starve while they are busy in turn. Turns with under about 60,000 tokens have no time for that.

| Five holds at 0.3: loads of 20,000 to 55,000 tokens that took this share of their target | 0.4 | 0.5 | 0.6 | 0.7 | More | Late |
|---|---|---|---|---|---|---|
| No charge | 231 | 81 | 25 | 14 | 5 | 4 |
| **A charge for a machine whose other instance is full** | 95 | 19 | 9 | 2 | 0 | 0 |

That cost no power. Other turns were still late in 3 runs of 10, and the three that I traced were at the edge of the rule for crossing a link.
So the rule now allows for a queue of 320,000 tokens, not 220,000. **That cost 39 kW from 300 s,** since more turns are read again. One turn was then late in 3 runs of 15, and the two that I traced were longer ones, after 8 and 10 s.
The difference is within chance. I kept the rule because being on time outranks depth, but it is the first thing to reconsider.

## The hold: nothing helped

These are five seeds at 0.3, from 300 s, but for the last row's three.

| Change | Cut | Busy |
|---|---|---|
| None, with 64 quotes, and slack that allows for loads under way | 1,164 | 641 |
| A charge of 400 or 1,200 J for a far move, which shortens the tier's memory | 1,166; 1,163 | 639; 638 |
| With 400: a charge for an instance's load, to even them out | 1,159 | 645 |
| With 400: four times the charge for closed instances | 1,166 | 638 |
| With 400: 200 quotes | 1,168 | 639 |
| Unsafe: no time is kept for a load to fail. Over 500 were late in each run | 1,192 | 619 |

At 0.15, a charge for taking an instance's slack changed nothing, nor did a plan with a sixth fewer open instances. I had expected the rule for failing loads to be the obstacle, since two thirds of wakes are by loads of over 90,000 tokens. It is worth 30 kW.
Tighter packing slows every answer, so they hold more memory, and the count comes back.

## Result

Each cell is the mean at 0.3, with one seed at full size in brackets. Seeds are 21 to 25, which also chose the herd's margin and the rule for links.

| | On offer | Firm in hindsight | At 60 s | From 300 s |
|---|---|---|---|---|
| **Shared tier:** goal | 1,000 | 1,000 | 1,150 | 1,300 |
| Before, with its padding | 790 (862) | 992 (1,025) | 1,124 (1,137) | 1,206 (1,259) |
| With the old rule for links (`8d7e0bb1`) | 862 (898) | 997 (1,039) | 1,081 (1,075) | 1,166 (1,218) |
| After | 821 (862) | 933 (1,002) | 1,046 (1,031) | 1,117 (1,191) |
| **With rest:** goal | 1,000 | 1,000 | 1,150 | 2,600 |
| After, three seeds | 813 (857) | | 1,016 (996) | 2,641 (2,657) |
| **No tier:** goal | 520 | 520 | 620 | 700 |
| Unchanged, four seeds | 392 (495) | 502 (554) | 629 (616) | 699 (749) |
| **Two peers:** goal | 1,100 | 1,100 | 1,650 | 2,000 |
| In builds with the wider search, which they no longer have | 1,042 (1,081) | 1,240 (1,323) | 1,747 (1,808) | 2,091 (2,152) |

- A command for the whole offer, with a tier, was firm in all six runs. At full size it ran 11% too deep for the herd's margin, and work waited needlessly.
- Nobody was refused. With a tier, one turn was late in three runs of ten at 0.3, and none in two at full size, where four had been. The fleet at full size ran one prompt twice, which I did not trace.
- Status was wrong in two of the four runs with no tier, and in all four with rest. The one with no tier that I traced was a chance dip at 30 s. With rest, the cut dips by a third as machines are emptied, and status had promised it whole. It did so before this entry too.
- Chat was compared with 0.7.0 at hours 9, 11 and 20, on two seeds at a fifth of Larkspur, in a build with the wider search. Its firm kW was 0.9 to 4.9% higher. Pools with no tier decide exactly as before this entry.

## Hard holds

These are the built-in traffic at 0.3, on one seed, struck 40 to 100 s into a cut of 800 kW. The floor admits nothing, so a change of traffic cannot move it: it cuts 1,272 at 10 s and 2,086 at 60 s. No answer was lost.

| | Least cut | Back at 800 | Late | Refused | Started twice | Status |
|---|---|---|---|---|---|---|
| 2,000 agents start in 5 s | -1,670 | 25 s | 0 | 5, none beside room | 0 | Honest |
| Half of the tool calls hang for a minute, and return at once | -543 | 20 s | 0 | 53, none beside room | 115 | Honest |
| The busiest tenant's caches are useless, once and then for a minute | 821 | Firm | 0 | 0 | 0 | Honest |
| The tier is five times slower for a minute | 318 | 75 s | 0 | 0 | 0 | Honest |
| The tier is lost for a minute | 113 | Not in 150 s | 0 | 0 | 3 | 230 too low for 13 s |
| A rack is lost | 865 | Firm | 4, all unavoidable | 0 | 0 | Honest |

After the first, the second and the fourth, the cut stays a third too deep for over a minute, and work waits needlessly. I think that the forecast takes the surge for noise.

| The deepest cut, and its floor | Offer | At 10 s | At 60 s |
|---|---|---|---|
| The usual load | 881 | 893; 1,272 | 1,129; 2,086 |
| A third more agents' turns | 727 | 814; 1,368 | 1,043; 2,330 |
| Half of the output is unmarked reasoning | 385 | 475; 563 | 937; 1,142 |

Nobody was late or refused in those. With reasoning, status promised 11% too little.

FS10 and FS13 were [traced and mended](needless-moves.md) earlier.

## What stands in the way

| Goal | Why |
|---|---|
| Tier, 1,000 on offer | The cut at 10 s is about 950, which is enough in hindsight. But a herd takes 200 to 300 kW at any time, and the cut is only about 1,050 deep for its first two minutes |
| Tier, 1,150 and 1,300 | About 640 instances and 160 of reading. A perfect cache would read 123: moves leave copies, which shorten the tier's memory. Long turns take only 1.32 times as long, so their time is no longer the bound |
| No tier, 520 on offer | The number of tied turns wanders by 55 kW at 0.3, and a hold must bear 4.3 times that. The pool also draws about 200 kW less than the rival. I did not waste that to raise the baseline |
| Peers, 1,100 on offer | The error of 4% that is allowed for a fall. All six runs were firm for over 1,180, so it could probably be 3% |
| No prompt starts twice | A jam on the links cannot be told from a slow tier, and giving a load up is what keeps it on time. No router knows of the burst in its first milliseconds |

Not built: the growth of a prompt since its last turn predicts the answer well. It would take the better half's chance from 0.26 to 0.22, or about 45 instances. But signals are tried for each key apart, which I expect to be too slow for it.
