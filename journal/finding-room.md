# Finding room without waking instances

On separate machines, a busy site's cut fell from 1,200 kW to 274 once proposals to gates slowed (FS1, in [the first report](where-the-time-goes-0.7.md)). This entry has the design that replaced 0.7.0's search, what building it showed, and then the trial that chose it.
All figures are from simulated accelerators, and from virtual time unless they say otherwise.

## The design

1. **Ask in rounds.** Several proposals are open at once, and a silent gate holds nobody up (`attempt/acquire/round.go`).
2. **Gates say how much room they have:** to all routers with the plan, in each reply, and to one router at a time when an instance is crowded (`room.go` and `notices.go`, in `admit` and `place`).
3. **The planner steers by declines.** A pool whose gates decline often gets more instances, and work that can wait pays for half of them (`allocate/headroom.go`). Paying for all held back more jobs in a small cut, and gained 1 kW of 790 on `faults/slow-search`.
4. **A closed instance wakes only when the open ones have been tried, or the request would be late** (`place/overflow.go`).

These are one unit of the fleet at full size, with no flexible work, a round trip of 6 ms and a command at 120 s. Round trips and gates count refused requests too. The first run of each is from before most of the mends below, and the second, with the same trace and other faults, is from after all of them. The rows with no cut have one run.

| | Command, kW | Mean, least second | Firm | Round trips | Gates asked |
|---|---|---|---|---|---|
| The whole offer. From 155 s the round trip is 25 ms, and a new 3% of machines are delayed by 500 ms every 5 s | 1,605; 1,608 | 1,609, 1,568; 1,613, 1,571 | Yes; yes | 1.20; 1.23 | 2.66; 2.48 |
| 90% of it, through the loss of the leader, the busiest router and two racks | 1,444; 1,448 | 1,474, 1,362; 1,485, 1,408 | Yes; yes | 1.16; 1.16 | 2.21; 1.85 |
| No cut, at 15,700 requests a second | | | | 1.11 | 1.46 |
| No cut, at 6,000 | | | | 1.02 | 1.17 |

The goals were an offer of 1,450 kW, all of it held, with at most 1.3 round trips and 2.5 gates. Nobody was refused in a cut. The racks' losses left 25 and 16 answers with contexts too long to be read within the recovery gap, and no other late. At 15,700 a second, 0.2% were refused, and none beside room.
Larkspur's deepest cut at half size was 763, 754 and 765 kW at 10 s on three seeds, where it had been 750, 760 and 762.

What is missed, and what it costs:

- **At the whole offer a request asks more than 2.5 gates while the faults last:** 2.99 and 2.81, in 1.23 and 1.27 round trips. A short prompt needs 1.5 in the large pool, and 5.5 in the small one. All waiting work is held by then, so the planner has no power left to buy room with.
- **Five requests were late in the first of those runs,** and none in the second. They were sent in the last 40 ms before a delay of 500 ms began, so they were probably committed to machines that it then struck.
- **On the built-in traffic of `faults/slow-search` the whole offer is not firm.** At half size four seeds held 97.6 to 97.8% of it, where 0.7.0 held 93%. With no faults the first seed held 97.9%, and searches were short in every run. So that offer is too high (FS14). [The cause](contexts-beside-lanes.md) has since been mended.
- **In an impossible cut Larkspur asks 6.5 gates in 1.55 round trips,** where it asked 4.4 in as many. That and its deepest cut were measured while rounds still doubled.
- **Larkspur's cut is as before, and its drill is slower.** At full size on an idle host, with an impossible command on seeds 901 to 903, 8e4e7d50 offered 1,589, 1,639 and 1,635 kW, and 0.7.0 offered 1,605, 1,577 and 1,595. They cut 1,519 to 1,545 and 1,460 to 1,517 at 10 s. The drills took 40, 49 and 66 s, against 34, 33 and 39, with every change of 0.8.0 in them.
- **A short request takes a little more CPU.** In `bench/relay` at 500 a second, on a busy host, five alternating pairs gave 2 to 11% more, and one pair at 1,000 a second gave 20% less. Other changes are in those figures too. In the router's profile, finding room went from 17 to 20%.

## Safety

- **No second answer.** A proposal starts no work, and a request commits one reservation. The others are closed before it claims a key or commits. A reservation whose close is lost expires in `ReserveS`.
  A gate files runs by id, and all of a guest's proposals may name the same one. So a guest's candidate waits while another proposal is open at its gate. The chaos test checks both rules at each step.
- **No refusal while a gate may still accept.** Last resorts, other pools and the refusal wait until every open proposal has had its reply or its whole wait. Only a request that is about to be late begins its last resorts sooner.
- **Rooms and notices are advice.** The gate still tests each proposal. Before a wake, a search asks the busy instances that are short by up to 0.3 s of reading, and before a refusal those that are short by up to 1 s.
- **Dead gates are still found.** A proposal that is closed while silent leads to a ping.
- **A roll from 0.7.0.** An old gate's room reads as unknown, and so does a plan's once it is 1 s old. A notice is a frame that an old router cannot read, so a gate sends one only on a link whose proposals have asked for them.
  Old routers still wake instances by the clock, so the cut is safe from slow searches only once all routers are new.
- **No goroutine or timer for a proposal.** The search keeps every time limit itself, so a shell needs one timer for a request. Only a proposal that waits for a new link has a goroutine.

## What building it showed

At half size, under the faults of the first row, rounds with headroom took 1.22 round trips and 2.90 gates. Room and notices made that 1.17 and 2.25.

The trial had passed the shipped scenarios. The long tests, and a run on 84 machines, found these:

| What went wrong | Why | The mend | Gain |
|---|---|---|---|
| When answers grew tenfold in an overload, 194 were late | A gate needs its peers' counts of overdue answers. A search had carried those of the gates that declined it, and now passes over most of them | A router's searches share the last 32 counts | As 0.7.0 on 32 runs |
| A burst in a cut drew 551 kW for 538 | A wide round reserved many empty instances. Those turned the burst's other requests away, which woke more | A round has one empty instance, until the request would be late | Firm again. Two were not enough |
| Prompts of fifteen times their apparent size made others late | Spare reservations counted toward doubtful prompts being common, which ends the room kept for them | One that is never committed does not count | Not measured by itself |
| With 200 system prompts, 2,823 were refused | Room was needed for the whole prompt, though its group had cached most of it | A known opening needs any room at all in its group | 26 refused |
| A conversation changed its revision ten times as often | Notices led to canaries | A canary is in no lane | As 0.7.0 on 12 seeds |
| A long prompt that was refused had taken 197 round trips | It asked four gates, in two rounds, every 80 ms for up to 15 s | One round, and a pause of 2.5% of the time that is left | From 1.35 round trips a request to 1.30, and then 1.19, with no more refusals |
| A surge had needless refusals on 17 seeds of 17, for 13 of 24 | Gates are less cautious with a last resort than their room shows | The allowance for a last resort is 1 s, and the trial's bound of 24 is gone | 9 of 17, at the same cost. An allowance of 2 s asked 2.65 gates for 1.83 |
| On real machines a request asked 2.12 gates with no cut, with 0.17 declines | By their counts of rounds and proposals, about 7% of requests had passed over a gate that accepted, as lossy or lagging. That counted as a decline, and widened both the next round and all first rounds | Only a gate's own refusal counts. A router's own stall makes no gate lag, and a long context stays at a lossy home | Not yet measured on separate machines |
| A request asked 2.35 gates at half size | Rounds doubled, from 3 | They grow by half, from 2 | 2.17 gates, and 1.19 round trips for 1.17 |
| A surge at a site with a peer had twice the refusals: 83 to 155 on six seeds, for 39 to 63 before room | A full pool's search has no second pass, so it refused by room that was up to a plan old | Its few proposals to lanes ignore room | 45 to 93, measured while all requests did so. That cost an overload on 200 system prompts a tenth of its answers on one seed of two, so those with a known opening still heed room. Heeding it only in an opening's group failed two other tests. Each of these forms was judged on few seeds, and the tests of overload pass or fail with small changes. The allowance of 0.3 s there gave 29 to 72, but in an overload it admitted long prompts half as often as short ones, against 0.84 to 0.99 now. A second pass in every search gave 50 to 83. The figures at 15,700 requests a second are from before this. Notices and the rounds' width were not the cause |

Giving the last resorts of a long prompt to the instances with most room, in place of those with least load, changed nothing.

The product also differs from the trial in these ways:

- A round lasts for two round trips of the path, or 1.5 times the 90th percentile of replies, and then 10 ms. The trial's network had no jitter.
- A round that follows only silence is narrow, and lasts twice as long as the last. A sudden slow network would otherwise be sent a hundred proposals for each request.
- A notice carries no time. One that is late costs a decline, and its gate is soon avoided anyway. Notices leave at a gate's tick of 0.1 s.
- Groups with named ranks give no room.

## The loss of a rack

A cut for 90% of the offer is firm only if it never dips by a tenth. The trial was firm in two runs of four that lost a rack, and so was 0.7.0. We killed eight racks of 25 machines, in a cut of 640 kW at half size, and followed every answer.

**The dip is the power of reading the rack's contexts again.** A rack held 1.3 to 2.9 million tokens of the large pool. Reading a token on an instance that is awake anyway adds 0.07 ms at 930 W, or 65 mJ.
A context of over about 30,000 tokens can be on time only on an empty instance, which then adds 2.3 kW. One loss came to about 190 kJ, and the dead rack saved 40 kW.

**The least dip** has that energy spread evenly over the 2.8 s that the recovery gap leaves: 68 kW less 40, or 28. That loss gave 39. So placing recoveries perfectly could win back about a quarter.

**Recoveries are placed well already.** Of 2,356 large answers that moved, 46 woke an instance, and three quarters of those had 29,000 tokens or more. Most of these instances then stayed awake, in place of the rack's own open ones.
Short answers yield for up to 1 s, and so are read at the peak. Delaying them further would flatten it, but no request may be slowed to keep a cut.

**Work that can wait may be slowed.** A router now charges each moved context to the credit of its pool's waiting work, for at most 3 s (`queue.ChargeMove`), which acts before any plan could.

| Worst second of each loss, kW over the power before | |
|---|---|
| Without | 39, 48, 68, 37, 41, 55, 56, 64 |
| With | 23, 29, 47, 35, 45, 31, 42, 40 |

**That is no help once all waiting work is held.** On 84 machines it was, and a rack with 6.5 million tokens cost 176 kW of a command for 1,415, which was not firm. That is 27 kW for each million tokens, where virtual time gave 18 to 34 without the charge.
Only a deeper aim or a smaller offer could bear it, and the planner has neither: aiming 2.5% deeper would make every cut less steady. From 3 to 6 s after a loss the cut is also about 6% too deep, until the rack's open instances are replaced.

## The other faults of the first report

**FS2, the lost request, is fixed.** A request read the queue on its client's path once, as it arrived. A repeat cannot be refused, so one that came through a queue of 160 ms paused, found the same reading, and paused again, for up to 600 s.
Its heartbeats kept the client from leaving. That fits all that was seen: two routers, no error and no engine. The run recorded no queues, so the match is not proved. The path is now read at each try.

**FS3, requests accepted too late, is fixed.** An empty instance admits without testing the deadline. So a router now refuses a request that others have turned away as busy, if even an empty instance could no longer serve it on time.
On 84 machines that refused about 620 of 2 million, nearly all after another router had kept them for most of their time. The scorer counts them as refused beside room, which they were. A queue also counts as growing only after two ticks of growth, so a step to a longer path turns nobody away.

**FS5, the congested router that drops its links,** has [its own entry](a-congested-router.md), and so has [the campus](a-campus.md).

**FS12, the lower offer and fewer hits, came partly from stalls.** With 3% of machines paused for 0.3 s each second, half a unit's offer fell from 783 kW to 721, and long turns' hits from 69% to 56%. A keeper that seemed 4% slow lost its role and its contexts.
[Prices](one-price-for-a-context.md) have since replaced keepers. On 84 machines the offer was then 5% under virtual time's, and long turns hit 69% of the time against 77%. We suspect the homes that were passed over as lossy.

## The trial

The design was chosen in virtual time, on a branch of 0.7.0. "The choice" below is that trial's winner.

One unit of the fleet at full size is asked for its whole offer at 240 s. From 275 s the round trip to gates is 25 ms in place of 6, and a new 3% of machines are delayed by 500 ms each way every 5 s. Each cell has three seeds.

| | 0.7.0 | The choice |
|---|---|---|
| Offer, and so the command, kW | 1,579, 1,631, 1,643 | 1,565, 1,631, 1,644 |
| Mean cut from 30 s, kW | 1,257, 1,349, 1,242 | **1,577, 1,649, 1,650** |
| Least second, kW | 1,024, 1,141, 1,141 | 1,556, 1,620, 1,614 |
| Firm and steady | Never | Always |
| Round trips at 6 ms; under the faults | 2.9 to 4.1; 3.0 to 3.3 | 1.17 to 1.24; 1.22 to 1.31 |
| Gates asked at 6 ms; under the faults | The same as round trips | 2.0 to 2.9; 2.9 to 3.7 |
| Messages a request under the faults | 7.0 to 7.7 | 7.3 to 9.1 |
| Closed instances woken a second under the faults | 170 to 189 | 1 |
| Refused | 16, 24, 0 | 0 |
| Late, away from delayed machines | 10, 3, 1 | 0 |
| Long turns that hit, in the cut | 70 to 71% | 75 to 76% |

| Other cases, at full size | 0.7.0 | The choice |
|---|---|---|
| No cut, 15,800 requests a second, 6 ms: round trips; gates asked | 1.94; 1.94 | 1.08; 1.34 |
| The same: refused a second; needlessly | 30; 0 | 20; 0 |
| A cut for 90% of the offer, at 6 ms: round trips; gates asked | 2.60; 2.60 | 1.14; 1.87 |
| The same on the worst seed, under the faults | Not run | 1.14; 1.77, and firm |
| No cut, 6,000 a second: round trips; gates asked | 1.10 to 1.16 | 1.01 to 1.03; 1.16 to 1.31 |
| Larkspur's whole offer under the same faults, kW, firm in every run | 1,603, 1,640, 1,668, with 3 to 13 refused | 1,604, 1,651, 1,636, with none |

### How it was measured

The traffic is one southern site of the fleet, with no flexible work. At half size it shows the fall, and its offer has settled by 60 s. So a trial costs 100 CPU-seconds, where a full-size run takes 455. At a fifth of the size the cut holds.
`faults/slow-search` is the same drill on built-in traffic. At `--scale 0.5`, 0.7.0 holds 742 kW of 794.

Delays apply to every proposal, reply, commit, release and notice. A reservation that is not wanted holds its room until the release has crossed the network. CPU is free, so more messages never lengthen a round trip, as they do on real machines.
Round trips and gates are means over the requests that were committed. Messages are all those between routers, gates and a dispatcher, but for tokens and the directory. Runs stop 2 s after the command ends, so a request or two that is still being placed then shows as lost.

### Why the cut fell

**A search is given time, and not tries.** A large request may ask busy instances for 250 ms, and a small one for 60. It then goes to the empty ones, and 60 ms later to the emptiest in its router's own order.
At 6 ms a small request gets ten tries. At 25 ms it gets three, and after one silent gate it gets none. A counter on each commit gave the step of the search that had found the instance.
Nearly every wake came from those two clocks, and hardly any from running out of busy instances. The second clock does most harm, since each router wakes other instances.

**The planner keeps searches long.** It packs to the forecast's fewest instances, and gives any spare power to work that can wait. No report tells it of declines, and nothing reads `Started.Overflow`.
So even at 6 ms, 0.7.0 takes three or four tries in a deep cut, and about 100 closed small instances stay awake. When wakes raise power, the planner's only answer is to pack and hold back work.

**A change of delay passes for congestion.** A step from 6 to 25 ms is taken for a queue that grows. Routers then turn about 800 requests away, and a few meet three such routers and are refused.

The first report could show only a quarter of the fall, since it had only a steady delay. What matters is the tail of the round trip. These are 0.7.0's cuts at half size, for 92% of the offer:

| Faults | Mean, least, % of the command | Wakes a second |
|---|---|---|
| None, at 6 ms | 100, 98 | 7 |
| Gates decide on tokens that are 150 ms old | 100, 98 | 9 |
| 5% of routers delayed by 60 ms, every other second | 101, 99 | 8 |
| 3% of machines paused for 0.3 s, each second | 101, 98 | 11 |
| Each message's delay is lognormal, with the same median and a sigma of 1; of 1.5 | 95, 92; 92, 88 | 28; 42 |
| Delayed routers, pauses and a sigma of 1, with the leader, a router and a rack killed | 94, 81 | 42 |
| **All of those, with old tokens and a median of 25 ms** | **73, 42** | **114** |
| The same, with the choice | 100, 89 | 4 |
| On separate machines, at full size | 62, 23 | Over 100 |

In that worst case the choice is not firm either, for the rack's dip, and the scorer finds 24 requests late and 19 refused, against 456 and 316.

No fault does it alone, and together they come near the real fall. That shows that they suffice, and not that the real run had just these. On real machines the round trip also grew with the load, from 4 to 17 ms, which virtual time does not model.

### The options

| Switch | What it does |
|---|---|
| `LATE` | A search stays among busy instances until the request would be late on an empty one |
| `STEP`, `NORACK` | A queue counts as growing only after two ticks of growth. New requests do not pass over a whole rack for two slow gates |
| `STEER` | The planner gives a pool headroom while its gates decline over 0.5 proposals for each admission |
| `FAN` | Rounds. The first is as wide as it takes for all to decline under a quarter of the time, and at most 3. Later ones have 3 to 12, each twice the last |
| `ROOM` | Each report has the longest prompt that the instance would admit. Routers get it with the plan, about 300 ms old, and with each reply |
| `NOTICES` | A crowded instance that has room tells one router |
| `DISPATCH` | One dispatcher hears of room after each proposal and each sweep, and every round goes by way of it. It never fails here, and its extra hop is not counted as a round trip |
| `BOUND` | A search makes at most 24 last resorts, and none to an instance that could not have gained the room |

These are at half size, on one seed, for the whole offer. The figures of the search are from the time under the faults. "Base" is `LATE`, `STEP` and `NORACK`.

| Design | Mean, least, % | Firm | Round trips | Gates | Messages | Wakes a second | Late | Refused |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 86, 78 | No | 2.40 | 2.40 | 5.8 | 77 | 0 | 8 |
| `LATE` alone | 94, 89 | No | 3.55 | 3.55 | 8.2 | 58 | 47 | 10 |
| `STEER` alone | 90, 82 | No | 2.39 | 2.39 | 5.8 | 59 | 0 | 5 |
| `FAN` alone | 96, 93 | No | 1.46 | 5.75 | 13.3 | 29 | 0 | 7 |
| Base | 94, 88 | No | 3.75 | 3.75 | 8.5 | 61 | 50 | 0 |
| **The smallest fix:** base, `STEER` | 101, 99 | Yes | 1.90 | 1.90 | 4.8 | 13 | 5 | 0 |
| Base, `ROOM` | 96, 93 | No | 3.55 | 3.55 | 8.1 | 43 | 31 | 0 |
| Base, `ROOM`, `NOTICES` | 98, 95 | No | 2.11 | 2.11 | 5.5 | 30 | 29 | 0 |
| Base, `DISPATCH` | 97, 94 | No | 1.67 | 1.67 | 10.0 | 22 | 185 | 4 |
| Base, `FAN` | 99, 97 | No | 1.53 | 6.48 | 14.7 | 2 | 0 | 0 |
| Base, `FAN`, `ROOM` | 99, 96 | No | 1.40 | 5.19 | 12.3 | 1 | 0 | 0 |
| Base, `FAN`, `ROOM`, `NOTICES` | 99, 97 | No | 1.30 | 3.46 | 8.7 | 1 | 0 | 0 |
| Base, `FAN`, `DISPATCH` | 100, 96 | No | 1.18 | 2.44 | 13.4 | 2 | 0 | 0 |
| Base, `FAN`, `STEER` | 101, 99 | Yes | 1.20 | 2.77 | 7.0 | 1 | 1 | 0 |
| Base, `FAN`, `STEER`, `ROOM` | 101, 99 | Yes | 1.20 | 2.65 | 6.8 | 1 | 0 | 0 |
| Base, `FAN`, `STEER`, `DISPATCH` | 100, 98 | Yes | 1.16 | 2.01 | 11.5 | 2 | 0 | 0 |
| **The choice:** base, `FAN`, `STEER`, `ROOM`, `NOTICES`, `BOUND` | 101, 99 | Yes | 1.18 | 2.05 | 5.7 | 1 | 0 | 0 |

On two more seeds, the smallest fix and the last three rows were firm again, and 0.7.0 never was. The smallest fix had 1 or 2 late requests each time, and the others had none.
The choice also held its whole offer at a site with no waiting work, where 0.7.0 held 86%, and when the faults began before the command.

What each part gains in the choice, by leaving it out:

| Without | In the cut | With no cut, at 7,900 requests a second on half a unit. The choice has 1.10 round trips, 1.40 gates and 9 refusals a second |
|---|---|---|
| `FAN` | 1.74 round trips, 16 wakes a second, 6 late | 1.18 round trips |
| `STEER` | Not firm, at 99.5%; 3.53 gates | |
| `NOTICES` | 2.65 gates, and all waiting work is held | 1.63 gates, and 16 refusals a second |
| `ROOM` | 2.22 gates, and all waiting work is held | 3.09 gates |
| `BOUND` | No change | 4 to 13 gates |
| `LATE` | 3 wakes a second | |
| `NORACK` | 2.14 gates, which is within the noise | |

**Why not the smallest fix?** It holds the cut. But it spends a request's time on tries, so some are late, and a run with a late request does not count. It also holds back most waiting work.

**Why not the dispatcher?** It finds room no better than notices do, with twice the messages and half a round trip more. It would also be a role that must fail over, on the path of every request.

**Why not grants, with the body in the first message?** That design was not built. Under these faults, 2 to 4% of 0.7.0's requests met a gate that did not answer in time.
If that message may have started work, the request must either wait and be late, or go elsewhere and run twice. Only a proposal that starts nothing can be given up freely. A notice is the harmless part of a grant: it says where room is, and holds none.

### Wrong guesses

- **We expected the wake rule to be most of the fix.** Alone it wins back half of the loss and makes requests late. With rounds it hardly matters, since a search is over long before the clock.
- **We expected room in the reports to end most declines.** An open instance gets a request every 200 ms, so news that is 300 ms old says little. It earns its place near saturation, by telling long prompts where not to ask.
- **Rounds that were bounded by time were worse than 0.7.0 near saturation.** A long prompt that fitted nowhere could ask hundreds of gates in its 250 ms. Each of them then tests short prompts as if they were long.
- **The first notices padded the baseline.** One decline made an instance crowded, and it then drew its whole lane's requests. With no cut, the 99th percentile of the time a token went from 65 to 155 ms, and the offer fell by up to a fifth.
  Requiring more declines gave 76 ms, and requiring half a load 96. It was 65 again once routers followed notices only in a lane that declines 15% of their other proposals.
- **Steering first applied only after a cut had arrived.** One seed never quite did, so the planner let waiting work back in, and the cut stayed 1% short. We blamed the backlog first, and changing that changed nothing.
- **Room in prompt tokens means nothing where workers read the prompts.** Heeding it there was the one failure among 99 shipped scenarios, and it also broke a feed's ceiling on workers. Both pass without it.
- **We blamed the real gates' unread tokens for part of the fall.** They made no difference. Neither did placing recoveries one at a time when a rack dies.

### The trial's commits

They branch from 0.7.0, and are in history but not in the tree. `TRY_FAN=1 go run ./cmd/roomtrial SCENARIO` turns a switch on. The choice also has `TRY_NOTICES_FROM=0.15 TRY_CROWDED=2.5`.

| Commit | Has |
|---|---|
| 8cbf113f | The counters |
| bb9a6d13 | `LATE`, `STEP`, `NORACK`, `FAN`, `ROOM`, `DISPATCH`, and `JITTER` for lognormal delays |
| aed41f7c | `NOTICES` and `STEER` |
| dd1c9675 | `BOUND` |
| 89bdcff2 | `STALE`, for unread tokens |
| 0692a01a | Notices only in a lane that declines |
| 2505111b | `HOME`, the wait for a slow home |
| 5eaaf320, 7e93201b | Headroom before the backlog, and before a cut has arrived. The first table is of this build; the others are of the commit that first had their switches, or a later one |
| f47a839f | `INCUMBENT`, for keepers that seem slow |
| 709f02a5 | No room or notices beside workers |
