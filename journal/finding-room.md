# Finding room without waking instances

On separate machines, a busy site's cut fell from 1,200 kW to 274 once proposals to gates slowed (FS1, in [the first report](where-the-time-goes-0.7.md)). This entry has the cause, the designs that were built against it, and the plan for the winner.
**The winner is not in the product yet.** It exists as a trial in virtual time, whose commits are listed at the end. All figures are from simulated accelerators, and none is from real processes.

## The choice

1. **Ask in rounds.** Several proposals are open at once, and a silent gate holds nobody up.
2. **Gates say how much room they have:** to all routers with the plan, and to one router at once when an instance is crowded.
3. **The planner steers by declines.** A pool whose gates decline often gets more instances, and work that can wait pays for them.
4. **A closed instance wakes only when the open ones have been tried, or the request would be late.**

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

The goals were an offer of 1,450 kW, all of it held, with at most 1.3 round trips and 2.5 gates. What is missed, and what it costs:

- **At the whole offer a request asks up to 3.7 gates,** and one seed takes 1.31 round trips. All waiting work is held by then, so the planner has no power left to buy room with.
- **More work waits.** At half size 37% of it runs in the cut, where 80% would without steering. The scorer found no needless wait.
- **The loss of a rack is no better.** With the leader, the busiest router and a rack killed in a cut for 90% of the offer, the least second is 88 to 95% of the command in both designs.
  0.7.0 was firm in two runs of four, and so was the choice. The dip seems to be the power of reading the rack's contexts again, so the planner's margin must bear it.

## How it was measured

The traffic is one southern site of the fleet, with no flexible work. At half size it shows the fall, and its offer has settled by 60 s. So a trial costs 100 CPU-seconds, where a full-size run takes 455. At a fifth of the size the cut holds.
`faults/slow-search` is the same drill on built-in traffic. At `--scale 0.5`, 0.7.0 holds 742 kW of 794.

Delays apply to every proposal, reply, commit, release and notice. A reservation that is not wanted holds its room until the release has crossed the network. CPU is free, so more messages never lengthen a round trip, as they do on real machines.
Round trips and gates are means over the requests that were committed. Messages are all those between routers, gates and a dispatcher, but for tokens and the directory. Runs stop 2 s after the command ends, so a request or two that is still being placed then shows as lost.

## Why the cut fell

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

## The options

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

**Why not the smallest fix?** It holds the cut, and should be built first. But it spends a request's time on tries, so some are late, and a run with a late request does not count. It also holds back most waiting work.

**Why not the dispatcher?** It finds room no better than notices do, with twice the messages and half a round trip more. It would also be a role that must fail over, on the path of every request.

**Why not grants, with the body in the first message?** That design was not built. Under these faults, 2 to 4% of 0.7.0's requests met a gate that did not answer in time.
If that message may have started work, the request must either wait and be late, or go elsewhere and run twice. Only a proposal that starts nothing can be given up freely. A notice is the harmless part of a grant: it says where room is, and holds none.

## Wrong guesses

- **We expected the wake rule to be most of the fix.** Alone it wins back half of the loss and makes requests late. With rounds it hardly matters, since a search is over long before the clock.
- **We expected room in the reports to end most declines.** An open instance gets a request every 200 ms, so news that is 300 ms old says little. It earns its place near saturation, by telling long prompts where not to ask.
- **Rounds that were bounded by time were worse than 0.7.0 near saturation.** A long prompt that fitted nowhere could ask hundreds of gates in its 250 ms. Each of them then tests short prompts as if they were long.
- **The first notices padded the baseline.** One decline made an instance crowded, and it then drew its whole lane's requests. With no cut, the 99th percentile of the time a token went from 65 to 155 ms, and the offer fell by up to a fifth.
  Requiring more declines gave 76 ms, and requiring half a load 96. It was 65 again once routers followed notices only in a lane that declines 15% of their other proposals.
- **Steering first applied only after a cut had arrived.** One seed never quite did, so the planner let waiting work back in, and the cut stayed 1% short. We blamed the backlog first, and changing that changed nothing.
- **Room in prompt tokens means nothing where workers read the prompts.** Heeding it there was the one failure among 99 shipped scenarios, and it also broke a feed's ceiling on workers. Both pass without it.
- **We blamed the real gates' unread tokens for part of the fall.** They made no difference. Neither did placing recoveries one at a time when a rack dies.

## The campus

A campus was not run. We ran its ratio of routers to gates, as if all 480 routers used every cell of 1,000 gates: 240 routers on half a unit.
The choice stayed firm, at 1.22 round trips and 2.35 gates, but held back all waiting work, as it does with no notices. Each router then has too few of them. The dispatcher took 1.20 and 2.10.

So the choice suits cells, if a router's requests mostly stay in one:

- Give each router a home cell, with about 40 routers to 1,000 gates. A request with no context begins there. Notices, rooms and warm links then cost what they do in a unit.
- Hash only conversations and handles over the whole roster. A turn asks its home alone, so it needs no notice, and its length earns it the time to dial.
- A cell borrows by rounds. Once its own busy instances have been tried, a round adds busy ones from other cells, before any empty one. A gate with no link yet is never the only one in a round.
- Each cell has its own headroom, since routers' shares are uneven.

## Safety

- **No second answer.** A proposal starts no work, and a request commits one reservation. The others are closed before it claims a key or commits. A reservation whose close is lost expires in `ReserveS`, as today.
  A guest's run has an id that its first router chose, and a gate files runs by id. So a guest must never have two proposals open at one gate. The trial ran no fleet, and does not see to this.
- **No refusal after work.** A request is refused only when no proposal is open, and its standing rises only at the commit. Neither rule changes.
- **Rooms and notices are advice.** The gate still tests each proposal. Before a wake or a refusal, a search asks instances whatever they have said, unless they are short by more than 0.3 s of reading.
- **A roll from 0.7.0.** Rounds need nothing of a gate. An old gate gives no room, which must read as "unknown" and never as 0. A gate sends notices only to a router that has asked for them, since an old one cannot read such a note.
  An old leader sends no rooms and ignores declines. Old routers still wake instances by the clock, so the cut is safe from slow searches only once all routers are new.

## The build plan

Each step can land by itself, in this order. Check each with `faults/slow-search --scale 0.5` and the report's `searches`, and with a run of no cut for the 99th percentile.

**1. The planner sees declines** (`admit`, `report`, `planner`, `allocate`).

- `report.Instance` gains `Admitted`, the commits since the last report, and `Declined`, the proposals that failed `fit`. The pool's ratio fades over 1 s.
- `Lanes.Headroom` is a share from 0 to 0.4. Under a limit it moves by `clamp(ln(ratio / 0.5), -1, 2) / 50` a second, and otherwise it falls at 1/50. It belongs in the successor's memory.
- In `meet`, pack from the fewest with their headroom if that meets the aim, and otherwise between the fewest and that. So the cut always comes first, and the offer does not count on headroom.
- The use of the Wait lever, and the backlog's spare power, are found for the aim less the headroom's `WakeW`. That holds from 10 s after a command, whether or not it has arrived. No more harmful lever is pulled for headroom.
- The trial steered only under commands. Standing limits and feeds should get the same.
- Status and metrics should show each pool's declines and wakes. The trial needed no term for wakes, and no change to the offer.

**2. Wake only when late** (`place`, `reach`).

- `place.Request` gains the time left and the round trip. A search leaves the busy instances when under 0.15 s and two round trips are left, counting 30% of what the prompt's length earns. It then has 2.5 round trips, and at least 60 ms, for the empty ones in their shared order.
- Delete `bands.busyS` for new requests. `Path.noteGrowth` takes the lesser of the last two ticks' growth, doubled, as a bound. `TestACappedRouterPassesItsLoadOn` still passes.

**3. Rounds** (`attempt/acquire`, `action`, `event`, both shells).

- `pass` holds a list of open proposals, in order of preference. Each has an id, its candidate, when it left and when its round ends. It is open, accepted or closed.
- `action.Propose` and its `Close` become notices with that id. The awaited action is `AwaitReplies{UntilS}`, which `Replied{ID}`, `Unanswered{ID}` or `Woke` answers. `Relay` names the id to commit.
- A round ends after two of the path's round trips and 10 ms. After each event, take the first accepted proposal unless a better one is open and its round has not ended. If none is accepted and the round is over, begin the next, and leave the silent ones open.
  When the search has no more candidates, wait for those before refusing.
- A home is asked alone, for its whole wait, and so is an avoided gate. Workers are still asked one at a time. Recoveries use rounds.
- `Search.Also` adds a candidate to a round. It never begins the last resorts or another pool, since those change what gates and the router believe. Each pool keeps each role's share of first-round declines, over the last 32 replies.
- A proposal that is closed while it is silent and past its round must lead to a ping, or `reach` would no longer find dead gates. The trial lets the shell hear such a reply instead.
- Land the bound of 24 last resorts with this. Rounds alone ask 4.2 gates near saturation, so step 4 should follow before a release.
- Delete the rack's suspicion for new requests, and the short waits for proposals in `Search.wait`. `Brace` should go by the silent proposal's own time, and not by `askedS`.
- The real router must send a round with no goroutine and no timer for each proposal. Measure a short request's CPU, since even with no cut it asks 1.2 gates where it asked 1.1.
- The virtual shell must delay a release, and must not reuse a call that may still get a reply.

**4. Room** (`admit`, `wire`, `plan`, `feed`, `place`).

- `Account.RoomTokens` is the least slack of any ticket after the prompts that are owed, in prompt tokens, and at most the spare memory. It is 0 if the batch is full, or if a starved prompt would not fit. Write it from the parts of `allowsPrefill`, and not as a copy.
- It goes in each reply and report, and in a table beside `Loads`. One byte on a logarithmic scale should do; the trial used exact counts.
- A router believes a reply's room for one plan period, and takes each of its own proposals off. Lanes and overflow pass over an instance that is short of the prompt's greatest length.
  If an empty instance would come next, the busy ones get a second pass with the allowance of 0.3 s. Last resorts after the first four have that allowance too.
- Homes, recoveries and pools with workers ignore room. Groups were run only in their shipped scenario.

**5. Notices** (`gate`, `gatelink`, `place`).

- An instance is crowded for 3 s once its fading count of declines, over 3 s, reaches 2.5. Keepers and closed instances give no notice.
- A crowded instance with room for 1,000 tokens has one notice out at a time. An admission uses it up, and the reply carries the next. Otherwise, 0.2 s after the last, the sweep sends one as a note to the router of one of the gate's last 16 proposals.
- A notice has the instance, its room and the gate's clock, so that a delayed one can be dropped. A router keeps it for 0.2 s and uses it once.
- A search takes the lane's notice with most room before its two choices, if that lane declines 15% of other proposals. An opening that has been seen before still goes to its group first.

The constants were chosen by reasoning, and few were varied. A margin of 1,500 tokens on room gained nothing, and an allowance of 0.1 s did as well as 0.3.
Most of the large pool's remaining declines are for memory, on Open instances. We suspect `unknownFits`, which depends on the request's kind, so that no single figure of room can foretell it.

## The other faults of that run

**FS2, the lost request, is fixed.** A request read the queue on its client's path once, as it arrived. A repeat cannot be refused, so one that came through a queue of 160 ms paused, found the same reading, and paused again, for up to 600 s.
Its heartbeats kept the client from leaving. That fits all that was seen: two routers, no error and no engine. The run recorded no queues, so the match is not proved. The path is now read at each try.

**FS12, the lower offer and fewer hits, comes from stalls.** With 3% of machines paused for 0.3 s each second, half a unit's offer fell from 783 kW to 721, and long turns' hits from 69% to 56%. On separate machines they fell by 16% and 7 points.
Jitter and delayed routers changed neither. We first made long turns wait out a slow home or directory, which gained nothing.
The planner weighs a keeper's measured speed at `speedWorth`, so a keeper that seems 4% slow loses its role and its contexts. With keepers that hold contexts counted as fast, hits were 69% again and the offer 746.
So the planner should replace a keeper only for slowness that lasts, and a gate should leave a pause out of its measurement. The rest of the offer's fall is not traced.

**FS3, requests accepted too late,** was only read. An empty instance admits without testing the deadline (`fitAlone`), and a router tests the time left only on a slow path (`outOfTime`).
A router should refuse a request that others have turned away as busy, if an empty instance could no longer serve it on time. That belongs where step 2 computes the time left. Step 2's rule for growth also turns fewer requests away in the first place.

**FS5, the congested router that drops its links,** was only read. When most of a router's links fall quiet together, `SharedFailure` takes it for an island, and gives each up after 0.5 s, sooner than a single one.
A path that has slowed to 1 or 2 s looks the same. If the router's own queue was growing as the silence began, or any link still brings late bytes, it should keep its links as it does when both ends are short of CPU.
It should tell gates so in its pulses, since they give up after 2 s. Dials after a wide loss should be paced. Rounds help only in that a proposal no longer needs a link to be given up.

## The trial's commits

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
