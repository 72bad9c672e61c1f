# One kind of limit, and levers that edit a whole allocation

All figures are from simulated accelerators in virtual time. This entry supersedes "The shape" and "How the rest plug in" of [levers and limits](levers-and-limits.md).

## The problem

Three pieces of work were about to change the planner: machines that rest, a limit on how fast power may rise, and a price for agents' contexts. A review of 0.7.0 found that it could take none of them:

- A lever could edit only shares of traffic, and an allocation counted only busy instances.
- Forty lines in 17 files named a particular lever. Their uses were an array by position, which a successor read from `memory.bin`.
- A command, the site's ceiling, the feeds and a backlog's rebound each had their own search and their own state. Three of them overwrote one field in turn.
- A feed's power was dealt out by three pieces of code, and again by two more for scheduled ceilings.

## The shape

| Type | Holds | File in `allocate` |
|---|---|---|
| `Limit` | Its machines, kW as a function of time, a margin, the levers that it may pull, and a cut's deadline | `limit.go`, and one `limit_*.go` for each kind |
| `Tracking` | One limit's level and aim, the uses that it needs by itself, whether it binds, and where a rise began | A map by limit, in `State` |
| `Steering` | What the limits of one tier share: the levers' positions, and the noise | `meet.go` |
| `lever` | A name, its harm, its times to act and to undo, its traits, and steps that edit an allocation | One `lever_*.go` each |
| `forecast.Allocation` | Busy and resting counts by pool, from which idle follows, and the moves | |
| `Routing` | The levers' uses in the plan's own terms. The planner reads only this | `lever.go` |

`meet` takes a tier of limits and the allocation that the earlier tiers left. Each limit says which uses it needs, the tier takes the greatest, and packing gives back what is to spare. There are three tiers: standing limits, commands, and the ramp.

Code outside a lever's file asks for traits: `NeedsPeers`, `StaysInArea`, `Degrades`, `fine`, `trims`, `inEveryCut` and `reserveUse`. Most traits belong to one lever today, so this is partly the old special cases under honest names.
What it buys is that the tests run the whole allocator on levers that the product does not have, and that a new lever is counted by the offer, the schedule and the memory with no edit there.
The levers' names still appear in two places: the list in `newLevers`, and the table that reads 0.7.0's array.

### Options

| Question | Chosen | Rejected, on paper |
|---|---|---|
| One pass over all limits, or tiers? | Tiers | A release climbs to what the standing limits leave, and a ceiling binds only if that is over it. One pass has no such figure |
| Lever uses and noise for each limit? | Needs for each limit, and positions for each tier | A lever has one position. If it were kept by limit, it would jump back when a second command ended, and not ease |
| A lever as an interface, or as data and functions? | Data and functions | Traits would have been optional interfaces, found by type assertions |
| Uses by name only when stored, or always? | Always, in a map | An array is quicker, but needs a second form and a conversion. A plan makes a few dozen |
| A ladder for each set of levers? | One ladder, and a detour for a lever that is no cut | It would add about 17 forecasts a second at every site with a neighbour, for a lever that few plans use |
| Workers and canaries as pools of the allocation? | Side groups, which only claim feeds' power | The forecast would need their drains, and no result could have stayed the same. So `Allocation` is still by pool |
| Feeds' levers for each feed? | One more limit, "the work fits on the uncapped instances" | Feeds overlap, so no feed can answer that alone |

A feed's power is now dealt in one pass over one list of claims, for the present ceilings and for scheduled ones. The pass still keeps two sums for each feed: side groups claim their nominal power, and ranked instances get what is left beside the side groups' measured power.

## Proof that the first step changed nothing

Commit 058f201a gave each tier its old exceptions as flags. Against 0.7.0:

| Check | Result |
|---|---|
| The golden runs | Unchanged |
| `history.jsonl` and `power.csv` of 99 shipped scenarios, at a fiftieth of their size, eight of them fleets | The same bytes |
| A hash of every plan, status, preview and schedule, in 13 further runs | The same, in about 51,000 plans |

The 13 runs were written for what no scenario has: two commands at once, canaries and workers on limited feeds, jobs under a standing limit and a cut, and a limit that sends work within the area.

I expected two differences, and saw neither. Limits now find their needs apart, which equals a joint search only if each step of the ladder draws less than the last. And a scheduled ceiling's caps on side groups can now be a second old.

The three packages grew from 11,863 lines to 12,477, without tests. The review had expected about 270 lines to go; types, comments and the reader of the old memory outweigh those.

With everything in this entry, a plan for 5,000 instances took a mean of 3.2, 3.9 and 4.2 ms of CPU, against 3.2, 3.8 and 4.0 before. Each pair ran side by side on a busy host, by `bench/controller --virtual --scale 1`.

`memory.bin` keeps its format number. A successor reads 0.7.0's uses, noise and release from their old fields. A successor of 0.7.0 ignores the new fields, so it finds the levers' uses anew in its first plan, and lets go at once of any that are not needed then.

## Removing the exceptions

Each row is a mean of five fresh seeds (7001 to 7005) for each scenario, at a tenth of Larkspur. "Flexible" is the share of flexible requests that was moved, summed over seconds.

| Exception | Tried | Firm kW | Other effects | Now |
|---|---|---|---|---|
| The rebound packed even when power was under its ceiling | Pack only if over, in three scenarios with jobs | The same | 0.7 kW less on average in one | Removed, 782732fc |
| The same | Always pack, for standing limits too | The same in two. In a third, one seed's cut beyond its offer became firm | Flexible 11.9 to 14.6 at a site that saves | Not taken |
| The rebound was a tier of its own | One tier with the standing limits, in four scenarios | The same | None | Removed, 782732fc |
| Commands refined the lever for waiting work before easing, and standing limits after | After, for all, in four scenarios and a fleet | The same | Flexible 11.9 to 8.9 in one | Removed, af904ae0 |
| The same | Before, for all, in three | The same | None | Not taken |
| Only standing limits let go of a brief downgrade early | For all, in seven scenarios, four of them at or near the whole offer | The same | Flexible 25.3 to 19.3 at Larkspur's peak, and 58.7 to 59.4 with chats | Removed, 4a26da3e |
| The same | For none | The same | Flexible 1.6 to 20.7 under a tight ceiling | Kept as the rule |
| The site's ceiling goes by the forecast's mean while traffic is new | Never | The same | Flexible 1.6 to 10.5 under a tight ceiling | Kept, as the limit's `byMean` |

One flag is left on a tier: commands follow their aim from both sides, and other limits only stay under theirs. These were not tried: the reserve for lost racks, turning all guests away in any cut, and `ReleaseToKW` standing for other commands in a release.

## The ramp limit, as a test of the shape

`ramp_up_kw_per_s` is a ceiling that follows power down at once, and up at its rate. The limit itself is one file of 70 lines. It needed four things elsewhere, so "one file" was too hopeful:

- `Limit.onlyKeeps`: a ramp may not downgrade anyone, but must keep flexible work where a cut has left it, or a release would jump as that work came back.
- Pacing: a flood of jobs starts before any plan has seen it, unless routers pace such work all the time.
- Grants: a peer's offer must not rest on room that the ramp would take back.
- Status, and a judge in the scorer.

It is a limit only while it binds. Power is always just under a ceiling that follows it, so a standing margin would pull levers all day. For the same reason its foot does not follow a fall that it has caused itself.

| At a tenth of Larkspur, 10 s means | With no ramp | With one |
|---|---|---|
| A release from 150 kW, with a limit of 0.6 kW a second | 2.4 kW a second | 0.61, also through a change of leader |
| 40,000 jobs in 3 s, with a limit of 1 kW a second | Not run | 1.0 |
| Traffic that cannot wait rises 2.5 times, at a site that saves | Not run | 28 kW in the first 10 s. Status reports it, and nobody is late |

On real processes, at a fiftieth of the size and with a limit of 0.24 kW a second, one release rose by 23 kW in 90 s, and the scorer found the ramp kept.

**What failed.** I first paced jobs at exactly their reported rate, as in a cut. A site that saves then drew 540 kW for 524, and 25,800 of about 43,000 jobs waited with no limit near. At twice the rate it drew 526, and 4,600 waited.
The shipped factor is four. With two, a fleet of 3% of the size with 40 routers a site still had 5 needless waits in 289,000 requests, since each router saw so few jobs. That fleet, which releases work that was sent away, also passed its ramp once, and reported that.

At first a command's release kept its own length. Status said `normal` while the ramp still climbed, so a second cut of 60 kW took the lower power for its baseline and held the site 80 kW too low. Nodes with no controller knew nothing of the ramp.
Now the leader gives the ramp to the ledger with each baseline, and a release is lengthened as it is for a command's own ramp. That mended both. With no controller, only a release keeps the ramp.

## Depth by time

`available_by_time` reads the same ladder at 1, 5 and 15 minutes, with the levers too that act after the firm deadline. The forecast gained a horizon at 15 minutes.
Each figure was called in full, with no notice, on five seeds of five scenarios at a twentieth of the size, and judged over the two minutes from its time.

All 81 calls were delivered, counting six at a site with a peer. Nobody was late or refused at the single sites; that was not read for the fleet.

| Scenario | Firm, kW | At 1 minute | At 5 | At 15 | Least mean, of the offer | Least 10 s mean |
|---|---|---|---|---|---|---|
| `larkspur-peak` | 76 | 96 | 107 | 108 | 101% | 100% |
| `workloads/chats` | 62 | 87 | 96 | 98 | 101% | 99.7% |
| `day/long-reasoning` | 46 | 57 | 65 | 67 | 101% | 101% |
| `production` | 42 | 52 | 59 | 60 | 106% | 102% |
| `waiting/jobs` | 41 | 55 | 64 | 65 | 105% | 103% |
| A unit with one peer, at 3% of the size, three seeds | 31 | 44 | 49 | Not run | 105% | 102% |

The offer assumes today's traffic, so the later figures are the less sure where traffic drifts. Calls in a rising hour were not tried.

## How rest plugged in

[Rest](resting-machines.md) is one lever and one limit, in two new files of `allocate`. Three parts of the plan that stood here were wrong:

- **Resting instances leave `Pool.Instances`,** as cordoned ones do. Keeping them there, ranked last, would have made every reader of that list unsafe until it was mended. So the lever's use is a share of what remains, and says only that machines may rest. How many is worked out apart, as packing is.
- **Waking needed no limit on power.** The last few machines stay off until the others are back. The limit that remains only keeps work away while a pool is under its reserve.
- **`always` is not in `getReady`.** It is a wider reserve in `rest.Reserve`, and the allocator knows nothing of it.

For a planner that steers by declines and wakes, `Fewest` honours a floor in `Allocation.Busy`, but the natural place is the room in `Pool.fewest`, which every option and the offer go through.
Keepers show in the allocator only as `Move.Contexts`, `lever_contexts.go`, and their role in `deal.go` and `layout.go`. A price can replace that lever without touching `meet`.

## Four faults that were mended on the way

| Fault | Cause | Fix |
|---|---|---|
| A slowdown asked for 2,473,718 instances, and a cut kept that | The room of an instance goes to 0 as its empty step nears the target. In a cut, the need could only rise | A slowed pool is sized with at least half of its profile's share of each step for work, so the need grows by at most twice the slowdown. A cut keeps the need from before it, up to the pool's size |
| After an idle start, a cut of 1,000 kW went 255 kW too deep | Cooling that followed at once was taken for other load. The floor then sank as the model's cooling caught up, and no cut counts that | A high reading within 30 s of a steep rise in work is put down to cooling, as far as cooling has yet to follow |
| A short ceiling showed `healthy`, and blamed the traffic when idle power alone was over it | Commands on the site were left out of the warnings | They warn, and status gives `idle_kw` |
| With traffic fallen under a ceiling, status gave 3.9 kW for a true 121 | Probably `deliverable_kw`, which never passed the aim. The report had no script, and `delivered_kw` was right in every run that I tried | It counts the fall, less twice the noise. Its median is now 90 to 92% of the truth, from under 30% at worst, and its highest 107% |

For cooling I also weighed waiting for traffic before the model stops taking cooling as settled. That fits the simulator, whose cooling settles at once in a drill's first 30 s. But with a real plant and no meter it would overstate a cut.
The chosen fix has one blind spot. Other load that comes on with a steep rise in traffic is taken for cooling, and if it goes off again in a cut within a few minutes, part of that can count. The meter then still shows the whole cut.
