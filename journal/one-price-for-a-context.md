# One price for placing a context

This is a trial, and the plan for building its winner. The trial's commits are in history, from `e24fc09f` to `a212c491`, but none of their code is in the product, and the old tests of keepers do not build in them.
They run the product's own decisions in virtual time, on simulated accelerators and a [simulated cache tier](cache-tiers.md) whose figures are assumed. Nothing was tried on real processes or a real engine.

The traffic is recorded coding-agent sessions beside chat and batch work, with no flexible requests. A **unit** has 1,900 large and 400 small instances. Runs are at 0.3 of a unit unless they say otherwise, and kW are for a whole unit.
The call comes at 600 s. A **long turn** has 33,000 tokens or more. In the trial's commits, `bench/agents` prints one line for a call, and the names in capitals below are its environment variables.

## The problem

0.7.0 gives long contexts instances of their own, the [keepers](kept-contexts.md), and no cut closes one. Where agents are the load, 178 of 190 instances are keepers.
On three seeds it offered 0 to 24 kW of about 6,870, and about 200 would have been firm. With two peers it offered 63.

## The result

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
- **Status** was wrong in 5 of those 30, all with no tier. The three cases that I traced in this and earlier builds are [below](#what-stands-in-the-way).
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

## The design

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
A pool in which long contexts are over 65% of the work prices every request, and has no lanes. Any other pool prices only its long contexts, and keeps them off its packed lanes.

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

## What stands in the way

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

Not run: closed-loop turns, thousands of agents that start together, tool calls that return together, long unmarked reasoning, groups, prefill workers, feeds, canaries, a lost leader, and cuts with no controller. The last two need work, as step 7 says.

## How to build it

Each step can land alone. `git diff bde3bdcb a212c491 -- internal/core` is the whole trial, about 1,250 lines added and 540 deleted. Leave out package `trial`, the two `trace.go` files and every knob.

1. **Counts in the directory.** Add `prefix.Read{Tokens, Density}` and `Salt` to `Entry` and `Found`. `attempt/acquire/directory.go` files a second entry at the first token of a prompt of 2,048 tokens or more, and an entry inherits `Read` until then.
   `admit.Proposal` gains `Earlier{Read, Near, Fetch}`, which `sizeOf` uses. Bound `readingS` as above. An engine that counts only at an answer's end needs that entry then.
2. **What gates report.** `report.Instance` gains `Crowding` (from `prefix.Cache.Crowding`), `SlackS`, `ReadingS` and `Tied`, and loses `KeptTokens` and `HotTokens`.
   `report.Started` is an array on the wire, so its new `Tied`, `Waited` and `ArrivingTokens` must go in a list beside it while 0.7.0 can be in a site. The trial ignores that.
3. **Prices.** Add `plan.Prices{ContextsOnly, Packing, FillWorth, Near, Far}` to `PoolPlan`, and `plan.Room{LeftTokens, FreeTokens, Crowding, SlackS}` for each slot. The trial puts rooms in the plan, at 24 bytes a slot. Send them with `Loads`, at a byte a field, and only for pools with contexts.
   New files are `planner/rooms.go`, `allocate/prices.go` and `place/price.go`, whose source comes first in a search. The wait for a home in `acquire/patience.go` becomes 0.35, and applies only if moving would mostly be reading. Drop `LoadingS` and the charge for the link's queue.
   The trial decides whether to price by two shares of the pool's work, 0.5% and 65%. The second rests on one mix, so sweep the agents' share before keeping it.
4. **The forecast.** Add `forecast/tied.go`: `Tied{Exposure, HeldTokens, WorkShare}`, `withTied`, `tiedWakesW` and `tiedVariance`. A priced pool has a KV fill of 0.6, no room for stalls, no `rehomed` load, and the new noise. The drain waits for `ReadingS`. `SpreadOver` gets the three mends above.
5. **Delete keepers,** as `0b746dda` does with no change in any figure: `planner/contexts.go`, the loans in `planner/aside.go`, `place.newHome`, `Cache.Kept`, `PoolPlan.Keepers`, `forecast.contextsW`, `Move.Contexts`, `Away.ContextsW` and `KeptGuests`.
   Keep the numbers of the roles `Keeper` and `Spare`, and read them as `Open` from an old leader. Their tests become tests of hits through a cut. `docs/affinity.md` is rewritten.
6. **Peers.** `Flow.ContextShare` divides a flow between `lever_away.go` and `lever_contexts.go`. A forward carries `KnownTokens`, and the gate reports `ArrivingTokens`. `guestTimes` replaces `guestsW`, `unusedShare` and `fullRereading`.
   The trial keeps the old grant for sites with no priced pool. Try the new one there, and keep one.
7. **What the trial lacks.** A new leader's memory needs `Tied`, the tier's record and `SharedTier`: one that forgot the last would send short prompts over links again.
   With no plans there are no rooms, so a turn goes home by the old rule, and a scheduled cut's forecast must say so. A router beyond `MaxGates` must be able to price a home that it does not use.
8. **The tier.** Add `admit/tier.go`, `place/salt.go`, `report.Fetched`, `plan.Fetch`, `Plan.SharedTier`, and `Salt` and `Resalted` in a proposal. The gate appends the salt to the key's own, so no key can reach another's context. An old gate ignores it, which costs only time.
   Test on real vLLM that its connector honours `cache_salt`, and that loaded tokens count as cached: the whole design rests on both. Calibration should measure a load's power, which the trial assumes.
   To watch for lost caches again, ask the engine's gauge of waiting requests, which tells a load from a read. A moved answer already loads from the tier, but its gate does not yet count on that.
