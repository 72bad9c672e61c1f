# One price for placing a context

Long contexts are placed by price, and keepers are gone. This entry has what the product does, and then the trial that chose the design.
The trial's commits are in history, from `e24fc09f` to `a212c491`, and the old tests of keepers do not build in them. [Real tiers](real-tiers.md) has the gate's side as it was built.
All figures are from virtual time, on simulated accelerators and a [simulated cache tier](cache-tiers.md) whose figures are assumed.

The traffic is recorded coding-agent sessions beside chat and batch work, with no flexible requests. A **unit** has 1,900 large and 400 small instances. Runs are at 0.3 of a unit unless they say otherwise, and kW are for a whole unit.
The call comes at 600 s. A **long turn** has 33,000 tokens or more. `bench/agents` prints one line for a call. The names in capitals are its environment variables in the trial's commits.

## The problem

0.7.0 gives long contexts instances of their own, the [keepers](kept-contexts.md), and no cut closes one. Where agents are the load, 178 of 190 instances are keepers.
On three seeds it offered 0 to 24 kW of about 6,870, and about 200 would have been firm. With two peers it offered 63.

## The product

[A later entry](gathering-agents.md) shows that those with a tier here rest on a baseline that was 1% too high. These are on seeds 11 to 16, which the trial did not use, at `99bdfc48`. Beside the goals, in kW for a unit:

| On offer / firm / at 60 s / from 300 s | Goal | At full size, one seed | The mean at 0.3 |
|---|---|---|---|
| Shared tier | 1,000 / 1,000 / 1,150 / 1,300 | 894 / 1,019 / 1,191 / 1,263 | 770 / 984 / 1,109 / 1,212 |
| No tier | 520 / 520 / 620 / 700 | 614 / 585 / 674 / 756 | 410 / 498 / 584 / 692 |
| Two peers | 1,100 / 1,100 / 1,650 / 2,000 | Not run | 1,030 / 1,231 / 1,712 / 2,043 |

Long turns took 1.42 to 1.46 times as long in the deepest cut with a tier, and 1.14 to 1.18 with none. Their hits fell by at most 2 points, and by 7 to 9 with peers.

**The offer at full size with no tier was false:** 614, where 585 was firm. Its mean before the call was 556. At 0.3 the margin for noise had hidden a bias, since about 5% more instances stay busy than the forecast's fewest.
`strayShare` now allows for 4% of the tied ones. It came after these runs. With it, that unit offered 573, and a command for all of it was firm.

### What building it changed

The port first matched the trial on seeds 11 and 12. With a tier it was firm for 942 and 987 kW, against the trial's 938 and 1,036. With none it was 436 and 529, against 438 and 602. Then these changes were made.

**Lanes between cuts, and prices in them.** The trial gave up a pool's lanes for good once long contexts were 65% of its work, and that bound rested on one mix. A sweep showed that no bound is right.
Lanes always gave more at 10 s, since only they gather long answers. Prices always held deeper, since short requests then ride on what agents keep awake. So a pool now has both, each in its time.
These are sessions beside hour 11 of a real day, on 250 large instances and one seed each. A cell has the offer, the firm kW and the mean cut, for 1,900 instances.

| Long contexts' share of the work | Keepers | Lanes always | Prices always | **Both** |
|---|---|---|---|---|
| 35%, no tier | 1,244 / 1,591 / 1,693 | 1,525 / 1,665 / 1,673 | 1,053 / 1,116 / 1,628 | **1,718 / 1,760 / 1,850** |
| 52%, no tier | 883 / 1,216 / 1,289 | 1,246 / 1,280 / 1,280 | 1,030 / 1,189 / 1,424 | **1,344 / 1,414 / 1,503** |
| 66%, no tier | 601 / 1,058 / 1,163 | 933 / 1,195 / 1,303 | 850 / 1,124 / 1,364 | **917 / 1,260 / 1,450** |
| 31%, shared tier | | 1,437 / 1,800 / 1,974 | 1,171 / 1,414 / 1,994 | **1,804 / 2,072 / 2,207** |
| 49%, shared tier | | 1,260 / 1,549 / 1,604 | 1,324 / 1,487 / 1,876 | **1,562 / 1,671 / 1,924** |
| 65%, shared tier | | 1,089 / 1,571 / 1,571 | 997 / 1,317 / 1,823 | **1,267 / 1,647 / 1,865** |

A command for the whole offer was firm on all six. At 10 and 16%, prices in the cut changed the firm figure by +2.6 and -4.4%, so the bound is 25%.
Prices between cuts also broke the latency allowances at the lowest share: the 99th percentile of a token's time was 87 ms, against 35 with lanes.
On a unit of agents it made no clear difference with a tier. With none, hits rose from 77 to 80%, which lowered the modelled baseline by about 35 kW.

**The rival's misses.** The model of spreading now has the rival push out 6% of what hits here, where caches are crowded and there is no tier. That gave those 35 kW back.
The rival really hit 10 to 21 points less in the crowded mixes, so the large pool still draws 6 to 8% less than the rival's at 0.7, 1 and 1.25 times the load. With a tier it drew the same to 0.3%, and beside chat 1 to 4% less.

**Small contexts must be gathered.** A long test found what the trial's mixes had not. On 64 instances with conversations of 14,000 tokens and quick turns, keepers held all contexts on a few instances.
Prices left each where it had begun, and every turn then woke its own instance. A price knew nothing of later turns. `laterJ` now charges for those, by the chance that no other tied turn is running there.

| The later turns' weight | That site's offer, own kW | Its whole offer firm | Long turns' hits on three real mixes, % |
|---|---|---|---|
| Keepers | 54 | 40 of 40 | 71, 67, 67 |
| 0, as in the trial | 36 | 34 of 40 | 73, 66, 68 |
| 1 | 40 | 30 of 30 | |
| 2, for every context | 46 | 30 of 30 | 61, 54, 54 |
| 2, where the cache has room | 46 | 24 of 24 | 67, 61, 63 |
| **2, there, and only under a tenth of a cache** | 46, and 50 with prices in the cut | 30 of 30 | 72, 66, 67 |

I first weighed new contexts more, expecting them to be the way to gather for nothing. That changed nothing: the site's conversations had begun before their kind was known, and only a move can gather those.
On a unit of agents, a weight of 1 cost 11 points of hits in the cut and gained nothing. That site's offer is still 8% under the keepers', and the test's small site is the worst case that I know.

**One grant for all sites.** Guests who are here cost what the site's own turns do, and those to come cost a miss too. The old blend by the share of rereading stays, or a grant for chat, which has no step in power, would be held to what can be taken at once.
The error allowed for a fall goes from 1.5 to 4% with the square of the contexts' share of what leaves. So a fleet of chat keeps its offer.
Tied turns are scaled by the contexts that stay. Scaling them by all the work that stays promised too much when plain work left first.

**Status.** With no tier, the estimate of power runs 10 to 20 kW low, at 0.3 of a unit, from about 4 to 15 s into a cut. It did so in all three runs that I traced, and I did not find why.
A short cut's early figures now allow for an error of 12% of the power of the pool's prompts. At 4% nothing changed.

**Stalled answers shut too many instances.** When a fifth of a full pool was cut off, each long answer that had missed its gap shut every instance that it asked. Keepers had hidden part of that, since they had the slack.
Needless refusals were 73 a run with keepers and 134 without, over six seeds. With only an answer's first four last resorts shutting theirs, they are 43, and no more answers are late. Placing such answers by price first gave 93 and 133 in two forms, which is within the noise.

**Pauses no longer cost hits.** With 1% of machines paused at any time, for 0.3 s each, long turns' hits fell from 67 to 51% with keepers, and the mean offer by 6%. With prices they fall from 67 to 65%, and the offer by 3%.

**The table of rooms** is further columns of the table of loads, a byte a slot each. So a hub of 0.7.0 passes it on, and a router of 0.7.0 reads its first column.

**With no controller** a turn goes home just if it is tied, by the last plan's prices, and the forecast counts the closed instances that such turns wake.
With a tier, a cut of 800 kW stayed firm through the loss of the leader, and through 60 s with no controller. With no tier, a cut of 350 on an offer of 296 dipped to 310.

### Chat

These are sessions beside a real day. Each cell has keepers, and then prices. The firm figure moves by about 2% by chance.

| | Offer | Firm |
|---|---|---|
| A fifth of Larkspur at hour 9, for 1,900 instances | 2,095, 2,183 | 2,353, 2,259 |
| Hour 20 | 2,392, 2,537 | 2,463, 2,507 |
| Hour 11 | 2,098, 2,242 | 2,382, 2,295 |
| Hour 11, with 35 agents' turns a second and 1.6 times the day | 1,358, 1,562 | 1,780, 1,800 |
| 0.3 of a southern site of the fleet | 1,645, 1,764 | 1,764, 1,799 |

The offer rose by 7% on average, and the firm figure fell by 0.6%, by 4.0% at worst. So offers are now closer to what is firm.
On the busiest mix, 3 to 6 prompts of over 60,000 tokens were refused in the first 30 s, while all caches were cold. With keepers none was. In a cut, long turns of the last row take 12.7 s, where they took 8.6.

### What stands in the way now

| Goal | Gap | Why |
|---|---|---|
| Tier, 1,000 on offer | 106 at full size | As in the trial: about 740 instances are still busy at 10 s, most of them with an answer whose length nobody knew |
| Tier, 1,300 from 300 s | 40 to 180 | As in the trial. Long turns are already near 1.5 times as long |
| No tier, at 0.3 | 110 on offer, and 10 to 40 in the rest | The pool draws about 190 kW less than the rival. The model has the rival read a third more than we do, and it reads half more. At 0.7 of the load the pool cannot even reach the model, since between cuts only short requests fill a vacancy. Neither was pushed, for fear of a padded baseline on other mixes |
| Peers, 1,100 on offer | 50 to 90 | The error of 4% that is allowed for a fall. Both seeds were firm for over 1,200 |
| A firm offer beside chat | None now | It was 2% too high on `faults/slow-search --scale 0.5`, for [the contexts beside its lanes](contexts-beside-lanes.md) |
| Nobody late | One request in 3 runs of 6 with a tier | Not traced. In the trial it was a link's queue |
| Honest status | 3 runs of 6 with no tier, all of a cut beyond reach | Those that I traced promised or claimed 10 to 20% too much in the first 10 s |
| No prompt runs twice | One, in one run with no tier | Not traced |

Not run in the product: closed loops, herds, hung tools and long reasoning above 0.01 of a unit; a lost rack or a lost peer at 0.3; a roll from 0.7.0 under agents' traffic.

## The trial's result

Each cell is the range over five seeds, at `6ecee7a8`. "Firm" is the most that the deepest cut's power would have allowed, in hindsight, in a hold of 360 s.

| | On offer | Firm | At 60 s | From 300 s | Long turns' time | Their hits, % |
|---|---|---|---|---|---|---|
| **Shared tier:** goal | 1,000 | 1,000 | 1,150 | 1,300 | 1.5 times | -10 |
| Trial | 709 to 844 | 929 to 1,080 | 1,148 to 1,184 | 1,177 to 1,253 | 1.42 to 1.48 | 87 → 86 |
| Trial, a whole unit, told the goal, one seed | 870 | 927 at 10 s | 1,180 | 1,229 | 1.48 | 86 → 86 |
| Floor, which admits nothing, one seed | | 1,352 | 2,035 | 2,420 | | |
| **No tier:** goal | 520 | 520 | 620 | 700 | | |
| 0.7.0, two seeds | 0 to 24 | 182 to 237 | 341 to 373 | 430 to 434 | 1.0 | 78 → 79 |
| Trial | 350 to 463 | 558 to 645 | 647 to 706 | 733 to 770 | 1.19 to 1.24 | 77 → 77 |
| Trial, a whole unit, told the goal, one seed | 547 | 524 at 10 s | 643 | 693 | 1.20 | 77 → 77 |
| Floor, one seed | | 1,422 | 2,174 | 2,585 | | |
| **Two peers, no tier:** goal | 1,100 | 1,100 | 1,650 | 2,000 | | |
| 0.7.0, one seed, 120 s | 63 | 500 | 629 | | 1.0 | 78 → 75 |
| Trial | 1,115 to 1,262 | 1,176 to 1,316 | 1,692 to 1,865 | 2,094 to 2,173 | 1.04 to 1.07 | 77 → 72 |

- **Offers.** At one site, a command for the whole offer was firm in 10 runs of 10. With peers it was firm in 3 of 5: two offers were 0.3 and 1.9% too high. `23d7d2db` widens that margin, and the table has its offers, each under its seed's firm figure. The margin is fitted to those same five seeds.
- **Peers.** Told the goal's three steps, all five seeds met them with nobody late and status honest: firm at 1,100, then 1,664 to 1,725 at 60 s, and 2,020 to 2,036 from 300 s.
- **Lateness.** In the 30 runs of the deepest cut and the whole offer, nobody was refused and no answer moved. One turn was 1.3 s late, after 8.8 s in a link's queue.
- **Status** was wrong in 5 of those 30, all with no tier. The three cases that I traced in this and earlier builds are [below](#what-stood-in-the-way-of-the-trial).
- **Baseline.** With a tier, the large pool drew 0.5 to 0.8% more than the sticky rival's, on three seeds and on a whole unit. With none it drew 5% less, on two. The rival is in the same build, so its gates have the trial's changes.
- **Chat** with no sessions gave the same figures as 0.7.0, on `impossible-cut` and `production`. With sessions, results are below.

These are sites of chat, at a fifth of Larkspur, in their own kW, on one seed. Each cell has 0.7.0 and then the trial. The first three baselines were 0.4 to 0.7% under the rival's.

| Sessions beside a real day | Offer | Firm | Long turns' hits in the cut |
|---|---|---|---|
| Chats and 15 agents' turns a second, hour 9 | 242, 257 | 253, 267 | 72, 73 |
| The same, hour 20 | 250, 261 | 270, 270 | 71, 72 |
| The same, hour 11 | 214, 218 | 228, 223 | 69, 70 |
| Chats alone, hour 9 | 281, 284 | 294, 299 | 8, 9 |
| 35 agents' turns, and 1.6 times the day | 226, 188 | 250, 215 | 73, 71 |
| The same, at `a212c491` | 226, 230 | 250, 243, with 4 refused for none | 73, 75 |

The fifth row showed that pools gave up their lanes too early. `a212c491` moves that bound from 40% of the work to 65%. Hour 11 then had 230 kW firm, and a unit of agents was as before, on one seed. The last row is still 2.8% short, and I did not trace its refusals.

## The trial's design

A router prices a request on its home, its home's neighbours on the same machine, 48 busy instances and a few empty ones. It proposes to the cheapest first, and the gate still has the last word.

| Term, in joules | What it is |
|---|---|
| The context | Nothing at home. Elsewhere, a load at 200 W for the share that a tier has lately given, and reading for the rest |
| Keeping the instance awake | 0.6 of the answer's energy alone, times `own / (own + left)`, where those are the tokens expected of this answer and of the instance's others |
| Pushing others out | The tokens added, times the chance that the cache's oldest would be wanted again, times the price of getting them back |
| Stalling others | 100 W for each long context that runs there, while this prompt is read |
| The link's queue | 100 W for each second of loading that the machine already has |
| Outside a deep cut | A charge for the instance's load, a charge for running past a cut's deadline, and a credit for filling a vacancy |

The planner still chooses how many instances are busy, and opens those that will be busy longest. So steering, levers and limits need nothing new.
In the trial, a pool in which long contexts were over 65% of the work priced every request at all times. Any other priced only its long contexts, and kept them off its packed lanes. The product has no charge for the link's queue.

## Options, and what each gained

Rows are seed 1 with a hold of 120 s. The build changed between tables, and a little within those on admission and salts. A commit that is named may be slightly later than the run. The mean cut moves by about 20 kW by chance, and the firm figure by about 40.

### Prices or lanes

| Firm / mean cut | No tier | Shared tier |
|---|---|---|
| 0.7.0 | 237 / 422, in 360 s | |
| Keepers deleted, and lanes for everything (`e24fc09f` and `c6fcd5dd`, `PRICED_SHARE=2`) | 204 / 305 | 410 / 504, with 2 late |
| Long contexts priced, and lanes for the rest (`6ecee7a8`, `PRICED_SHARE=2`) | 385 / 463 | 874 / 923 |
| **Everything priced** (`6ecee7a8`, in 360 s) | 559 / 709 | 1,007 / 1,201 |

I had been told that with a tier today's lanes nearly suffice. That came from a prototype whose loads were free and whose gates all knew one cache. Here a lane's fixed instances churn their caches, and short requests need instances of their own.
Priced, they ride on instances that agents keep awake anyway. The reverse does not hold: pricing everything at a site of chat halved its offer in one hour of three, so both stay.

### With no tier (`e24fc09f`)

| Change | Firm / mean | Hits in the cut |
|---|---|---|
| None: a context moves if that pays within the turn | 445 / 502 | 73 |
| Pushing others out costs nothing (`PUSH=0`) | 29 / 204 | 66 |
| It costs double | 404 / 490 | 75 |
| Being awake costs 1.5 times as much, so more contexts move | 72 / 252 | 65 |
| **It costs half** | 447 / 504 | 79 |
| **A turn waits for its home for 0.35 of the time that its length earns, and not 0.23** | 476 / 519 | 74 |
| Routers do not know an instance's slack | 376 / 494 | 73 |

**The price of pushing out is the one term that matters.** Moving contexts gains almost nothing, since a move at the margin costs what it saves, and too many moves collapse the caches.
An instance that a turn wakes then carries other work, which is why the turn should pay only part of it. I kept 0.6.

In the next build (`00bb7523`, mean 565), a wait of 0.45 made 3 requests late. Pricing 16 or 120 instances in place of 48 gave 561 and 589. A context's chance of return halving in 8 s or 60 s, in place of 20, gave 617 and 454. I kept 10 s.

### How a router knows what a tier holds

**Nobody is told that there is a tier.** A gate compares the engine's count of cached tokens with what its KV memory held. The planner sums that into a share and a time for each token, once for the same machine and once for others, and routers price by those.
It learned 0.99 of the tokens at 3.5 and 15 to 20 µs, where the truth is 4 and 14 with no queue. With `host` it found the cheaper kind alone, and cut 725 / 832. With no tier the share was 0.

| The gate (`727284f5`) | Firm / mean | Late |
|---|---|---|
| **Infers** (in 360 s; its mean over 120 s was about 1,180) | 990 | 0 |
| Is told exactly what the tier holds of each prompt (`TOLD=1`) | 1,009 / 1,175 | 0 |
| Is told, and keeps no time for a load to fail (`TRUST=1` too) | 1,029 / 1,222 | 0 |

So perfect, instant knowledge is worth about 40 kW, and only to a gate that would be late when the tier went. Reading vLLM's cache events would give less than that. **Do not build it.**

One thing must be told. My first misses were turns sent while the turn before was still being read, whose blocks no tier has yet. So the router tells the directory again at the first token, with the engine's count.
That also sizes the next turn exactly, where a gate had to allow for twice the estimate. By itself it gained 63 kW at 10 s with a tier, and nothing without one.

### How a gate admits a load

| Deadlines allow for | Mean cut | Late | Moved with no fault |
|---|---|---|---|
| Noticing a failed load, which then moves, as a missed hit does | 1,133 | 32 | 141 |
| The longest load failing, with that watch kept | 1,137 | 1 | 52 |
| Noticing only, with no watch | 1,126 | 50 | 1 |
| The longest load failing, with no watch | 1,125 | 2 | 2 |
| **Every load failing at once, with no watch** | 1,121 | 0 | 2, and 0 once hits were not watched either |

I expected the safe rule to cost much of the cut. It costs nothing, because an agent's answer begins with about 9 s of slack. Time cannot tell a queue on a link from a miss, so the watch only raises false alarms.
A loading request is also left out of the gate's measures of speed and power until its first token.

The charge for stalling others bought back time for nothing. At 0, 100 and 400 W, long turns took 14.3, 13.4 and 12.8 s, with mean cuts of 1,125, 1,126 and 1,120. The charge for the link's queue changed nothing that I could measure, from 0 to 1,000 W.

### Short prompts cannot wait for a link

I had not foreseen this. An engine loads whatever the tier has, so a chat turn of 2,000 tokens can queue for seconds behind an agent's context, with a target of 1.3 s. The sticky rival is late for the same reason.
The only control that a router has is the cache salt: with a new one, the prompt is new text, and the engine reads it.

| A new salt for | Late | Mean cut | Late over links of 0.030 ms | Late and refused when the tier slows tenfold |
|---|---|---|---|---|
| Nothing (`LINK_WAIT=0`) | 22 | 1,168 | | |
| Every prompt whose target is under 4 s, one for each machine (`c6fcd5dd`) | 0 to 1 | 1,137 | 67 | 1,383 and 507 |
| **A turn that changes machine, if its target is less than the measured time for its own tokens and 220,000 more** (`22db156a`) | 0 | 1,185, in a later build | 5 | 127 and 0 |

The directory keeps each conversation's salt. So a slow tier turns into no tier within seconds, and one long turn in 64 still loads, to see it recover. I did not test a recovery.
The simulator's physics did not change: virtual gates add the salt to the blocks' names, as they do a key's.

### The baseline

The planner keeps as many instances busy as its model of spreading says. With a tier that model at one point put the pool 2.7% over the rival. There were three causes:

- It took a returning turn to find its instance idle. An agent's instance has other agents, so the turn lands as if at random. The share that does is now 0.8 in a priced pool, fitted to the rival.
- Our own moves and new salts counted as the rival's misses.
- The power of loads was in no estimate.

With no tier the model errs the other way. The rival hits 68% where we hit 78, mostly because it does not wait for a home. Counting the turns that waited as its misses recovers part of that.
At 0.7, 1 and 1.25 times the load, the pool was -1.7, +0.8 and +0.9% from the rival with a tier, and -3.3, -5.0 and -8.6% without.

### The forecast

A turn is **tied** if moving its context costs more than waking its home. Gates count the tied turns that they run. Those land as if at random, so their share of instances can be scaled to any load and pace.

    fewest = tied instances + (1 - their share) × (untied share of the work) × (instances that would hold all the work)

| Load | 0.7 | 1 | 1.25 |
|---|---|---|---|
| No tier: forecast / busy in the cut | 212 / 221 | 309 / 320 | 366 / 386 |
| Tier: forecast / busy | 113 / 122 | 171 / 188 | 210 / 235 |

Those are at 0.3 of a unit, with a packed instance's KV memory taken as 0.67 full. That was the measured fill at all three loads, but a tenth of it is held by prompts that make no token yet. So the figure is now 0.6.
My first form blended the two counts with a fitted exponent, and was dropped for this one.

**The margins exceeded the cut because they described the wrong thing.** The old noise takes each long prompt to be read within a second, on an instance that it wakes. Here it is read over five, on one that is awake anyway, so what varies is the number being read.
With that, commands of 400 and 200 kW with no tier ran at 490 and 318, in place of 582 and 411. With a tier, 400 still ran at 530, which is too deep. `PileUpKW` needed no change once the cut was larger than it.

### Getting ready for a call

Nearly half of the busy instances hold an answer that outlasts 10 s, and that bounds the firm figure. Gathering long answers beforehand hardly helps, since lengths are not known: a short request that fills the vacancy is stuck nearly as often.

| Charge for running past the deadline | Baseline | Power at 10 s | Cut at 10 s |
|---|---|---|---|
| 0 | 6,512 | 5,622 | 890 |
| 0.3 | 6,501 | 5,617 | 884 |
| 1 | 6,436 | 5,558 | 878 |
| 2 | 6,271 | 5,462 | 809 |

It lowers the baseline as fast as the power. I kept 0.4, for about 40 kW of offer. A further charge for closed instances gained nothing.

### Peers

| Each on top of the last | Offer | At 10 s | At 60 s |
|---|---|---|---|
| 0.7.0 | 63 | 507 | 629 |
| No keepers, so contexts are in the flows and peers can pack (`MISS_ONCE=0 READ_ONCE=0`) | 924 | 846 | 1,511 |
| A grant charges a miss only to guests that have yet to come (`READ_ONCE=0`) | 1,283, which was false | 816 | 1,672 |
| **The receiver leaves that first reading out of its rates and its noise** | 1,283 | 1,105 | 1,710 |
| Tied turns wake instances during the drain | 1,222 | 1,105 | 1,710 |
| Prompts that are still being read lengthen the drain | 1,163 | 1,058 | 1,692 |

I took the grant's price for the obstacle. The larger one came after it. The receiver saw its prefill nearly treble and its noise factor reach 9, took both to be lasting, and withdrew five sixths of the lease 8 s into the call.
Now the sender says how much of a prompt it had seen before, and those tokens are no part of any rate. All the work that may leave then does. Peers peaked at 6,965 kW of their 7,100, and their hits fell by 6 to 9 points over 360 s.

**The reserve for a lost peer** stays as it was, and bounds only answers without a long context. It costs nothing here: without it (`RESERVE=0`), the offer and the cuts at 10 and 60 s were the same. Bounding long contexts too (`RESERVE=2`) would cost 244 kW of the offer and 297 at 60 s.
When one peer was cut off in a cut of 1,100 kW, all 42 late answers had unavoidable gaps, and nobody was refused. The cut fell to 496 kW, and was back over 90% after 8 s.

## Faults in the hold

These strike 40 s into a cut of 800 kW with a tier, on one seed. No answer was lost or failed in any.

| Fault | Late | Refused | Least cut | Status |
|---|---|---|---|---|
| The whole tier is lost | 0 | 0 | 136 | Wrong 4 times |
| It slows tenfold | 127, and 34 moved | 0 | 220 | Honest |
| A rack is lost (`727284f5`) | 5, all unavoidable | 0 | 844 | Honest |
| The same with no tier, in a cut of 400 (`727284f5`) | 19, all unavoidable | 0 | 398 | Honest |
| Every cache becomes useless, unseen (`727284f5`) | 203 | 0 | -367 | Wrong 7 times |

With duplex links the deepest cut was 1,020 / 1,170, so links of 0.010 ms are not the limit. With links of 0.030 it was 665 / 737, on an offer of 596.

## A prompt that ran again with no fault

With no tier, a sure hit was moved as `cache_missed` behind a prompt of 112,842 tokens on an otherwise empty instance. `readingS` takes off only the steps that streams show. No stream was there, so the fixed time of 55 steps, 1.05 s, passed for reading.
Reading can be no more than its share of a full step, and with that bound it did not recur (`c6fcd5dd`, `admit/miss.go`). The allowance for dense text usually hides this. I did not show that it is the cause of the cases seen in 0.7.0.

## What stood in the way of the trial

| Goal | Gap | Why |
|---|---|---|
| Tier, 1,000 on offer | 130 kW at full size | The cut at 10 s is about 900, and the floor's is 1,217. About 130 of that difference is instances beyond those that are stuck, and the rest is the new work's own power. Firm needs only 900, so 1,000 is just firm in hindsight, and an offer needs 2.5 deviations more. It would take known lengths, or turns that wait rather than wake an instance. I did not try waiting, since no request may be slowed to keep a cut |
| Tier, 1,300 from 300 s | 50 to 120 | About 640 instances stay busy, with two thirds of their KV memory in use. Long turns already take 1.48 times as long, and tighter packing made them slower in each trial. Cooling has about 20 kW left to give at 300 s |
| No tier, 520 on offer at 0.3 | 60 to 170 | Noise, which falls with size: a whole unit offered 547. The pool also draws 150 kW less than the rival, which a better model of the rival's misses would add to every figure |
| Peers, at most 10 points of hits | 13 to 17 in a hold of 120 s, and 4 to 6 in 360 s | Each context that leaves misses once |
| Honest status | 5 runs of 30 | Twice the estimate ran about 20 kW, at 0.3, ahead of power while it fell. Once a cut beyond reach was promised at 220 kW for 30 s, and was 160. I did not find why the estimate leads |
| Nobody late | One in 30 runs | A link's queue has no bound, and a gate cannot see the loads that leave its machine. A slowing tier makes late the loads that began before it was measured |
| Chat's firm kW within 2% | 2.8% on the busiest mix | One seed, where chance moves it by about 3% |
| No needless wait | One run with peers had 1,058 | Not traced. A small cut with no tier had 16 in an earlier build |

Not run: closed-loop turns, thousands of agents that start together, tool calls that return together, long unmarked reasoning, groups, prefill workers, feeds, canaries, a lost leader, and cuts with no controller.
