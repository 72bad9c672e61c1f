# Keeping a cut through the loss of a site, a link or the controllers

Figures are from virtual time on simulated accelerators, on the fleet's real traffic with nothing flexible. kW are given for a southern site at full size, which has 1,750 large instances.
It is called for 2,300 kW at 120 s, and the fault comes at 200 s. Work on the design used one seed at a twentieth of the size, with three receivers.

## The problem

A called site that was cut off for a minute cut 980 kW 30 s later, and had 1,790 of its 2,300 a minute after its links returned. 41 of its 88 instances were then awake for 87 moved answers.
With no controller its leases lapsed in 4 s. Split in two, it kept 65%. And an area took 12 s to make up a shortfall, or never did if the short site had taken the call.

## The least dip that physics allows

An instance reads 12,500 tokens a second, at 2,780 W. It draws 486 W idle, and about 1,800 with any answer. A silent link is given up after 0.6 s, which leaves 2.4 s of the gap.
The hold keeps 440 instances awake, and each of those can spare about 0.8 s for reading before its own young answers are late. The tokens are counted from the engine logs of the small runs, so the bounds are good to about a tenth.

| Fault | To read again | Instances that must wake | Least cut for those 2.4 s | Measured, least second |
|---|---|---|---|---|
| Cut off from all peers | 42 million tokens, or 3,300 s | 1,240 of 1,310 | -670 kW, or -29% | -22 to -25% |
| One of three peers is lost | A third of that, which others can read. But contexts of over 27,000 tokens need an idle instance, and only home has any | About 130 | 87% | 83% |
| Split in two | Half of the answers at home: 11 to 15 million | 240 to 360 | 58 to 71% | 64 to 77% |
| A receiver loses power | Its own clients' 3,300 s, at the nearest sites | None: they are awake | 320 kW more in a 10 s mean, where a limit leaves 235 | |
| Controllers are down | Nothing | None | 100% | 97% |

The first row does better than its bound because reading goes on for longer than 2.4 s, beside new work. New requests bring another 280 s of reading each second, so **the site is full for about a second, and must refuse some.**
So no placement keeps 80% through the first seconds of a split, or 90% at the site that loses a peer. An area dips less, since its other sites hold.

Nothing physical keeps the instances awake afterwards. Answers that outlast 30 s are 30% of those tokens, and fit on 400 instances, where the site alone needs 1,040. Those that outlast two minutes are 5%, and fit on 75.

With [rest](resting-machines.md), the awake instances are 1.1 times what the site's own work needs, which is 60% of them. They can read 2,500 s within the gap, against 3,300 and the new work.
**A site cannot both rest that deeply and take all its work back on time.** That is the largest miss that is left, and has [its own entry](coming-home-to-a-resting-site.md).

## Answers that come home

The kinds that routers already know predict this well: of 84 answers that outlasted two minutes, 79 were foreseen. So the pool stands in one line, and an answer starts from its head, from a third of the way, or from its end.
It goes further forward when its chance of keeping an instance awake by itself is more than the share of one that it takes. Each kind fills as much of the line as it needs, so nobody has to know the totals.

| Each on top of the one above | Cut 30 s later | A minute after the links returned | Instances with an answer that outlasted two minutes | Refused beside room |
|---|---|---|---|---|
| Before | 980 | 1,790 | 39 | 58 |
| The line | 1,100 | 1,960 | 34 | 45 |
| Lasting answers leave the link at 0.6 s, and not 1.0 | 880 | 1,710 | 35 | 67 |
| One proposal at a time, and a dearer place at the head | **1,200** | **2,120** | **18** | 82 |
| No gate keeps slack in a surge, and a withheld call gets its gap anew | Not run | | | **0** |

- **The line alone did little.** Lasting answers have short contexts, so they left the link last, and found every instance full. They then took scraps of room wherever those came free.
- **Sending them first made it worse.** 250 searches began in one instant, and each held up to twelve reservations. So the head looked six times as full as it was.
- **The refusals were not for lack of room.** An answer that is already late has gates shut out new work, to gather slack for it. Each try shut more of them, and the next moved answer took the slack.
  Some were late only because a tool call was being withheld. Those arrived with no time left, and so kept their instances from reading anything else.
- **Tight packing starved the longest contexts.** They wait 0.7 s, to outlast a packet that is lost twice, and one then found no empty instance for 4 s.
  No lost packet silences two peers at once, so they now leave after 0.4 s in that case. The worst gap went from 4.5 s over its reading to 0.5. With one peer lost they still wait, and are 0.6 to 1.0 over.
  At a fifth of the size one or two in a run are still 3 s or more over. The two that we looked at started 3 s after the fault, probably having waited for an instance that cached them.

What keeps the last 8% at this size is long answers that began while the site was alone. With no moved answer, 31 instances would have been awake, for 33. The whole cut needs 22.

The line also served splits, and any loss of a fifth of a pool, up to the commit "Keep the line for surges to the loss of all peers". At a fifth of the size a split was under 80% for 4 s with it and 3 s without, and was whole as soon.

## One peer of several

An answer went to another peer only if its draw was within the leases that were left, so a third came home. It now uses any reserve, if the site is sending all that it can.

A lost site's clients all go to the nearest sites, which read what they could and passed on only what they had no room for. One run at a fifth of the size, with two called sites and five units of receivers:

| Answers that have 0.5 s to spare | Refused | Beside room | Displaced by guests | Highest receiver, of its limit | The area's least cut |
|---|---|---|---|---|---|
| Stay | 100 | 37 | 106 | 101.6% | 85% |
| All go on to other areas' reserves. Commit "Pass a lost site's answers on to other areas, if they have the time" | 4 | 0 | 3 | 101.2% | 82% |
| **Only those of over about 4,000 tokens, from a site under a standing limit** | 8 | 1 | 7 | 101.5% | 84% |

On short contexts the second rule passed on nearly everything, and the one site that had room then refused 23 of its own requests. It also sent work away from sites that could easily have read it.
Letting a site in a cut pass them on was measured only on short contexts, where it changed nothing but the noise, and that failed a test of status by chance. So it was left out.
What still passes the limit is the reading. At a twentieth of the size, the nearest receiver was 27, 20 and 2 kW over it for three seconds, and under it from the fourth.
Steering lower afterwards would not help, since the worst 10 s can be those that end with the reading. Only a standing margin would, and 2% of a limit is two thirds of the room that guests have. It was not built.
The area dips because its sites read the answers that they had there, while the lost site's neighbours turn guests away for 3 s. Guests that are already running cannot be sent back, so they can still displace a receiver's own requests.

## No controller

| Option | Why, or why not |
|---|---|
| Leases of five minutes | Room that only stands by could not move to a site that is called. Not built |
| Routers ask for leases | Forty routers would have to agree on a division, with new messages. Not built |
| **The granter renews a lease that is being used** | Chosen. It repeats the last ask to itself, claiming to hold nothing, so the renewal is counted like any other. It already enforces each lease |

The schedule says how much leaves at each stage, and only for as long as work has been leaving without a break. A granter of 0.7.0 declines, and the request runs at home.
Nobody trims the cut, so it ran 6 to 11% deep. A receiver with no controller still takes no guests, since nobody would watch its limit. The others took up its share, with a least cut of 98%.
A granter's leader hands on the last ask of each peer that is sending, with what it granted. Its successor renews that much, as it would on the holder's word. A stand-in renews nothing.
At first the successor waited until the old grants had lapsed, and took guests uncounted meanwhile. The cut held, but status showed no grant for 5 s, and the scorer found the lease passed.
A lease is still lost if all of its granter's controllers restart too.

## A split

The half with no leader follows the schedule, so it was mended by the same change: 79% in place of 65%, from 30 s on. But the leader then asked for room for only the routers that it heard, and both halves shared that.
It now goes on asking for what it last saw from all of them, which gave 94 to 97%.

A client could take its answer to a router on its gate's side, and nothing would be read again. That needs clients that reach both sides, and would spend the gap on finding out. It was not built.

## An area's shortfall

| Change | The area's cut is whole again after |
|---|---|
| Ask every 2 s, and move the least that a site has lacked for 3 s | 12 s |
| Ask every 0.5 s while a call is in force, and move what it lacks after 2 s | 8 to 9 s |
| The same, if the short site took the call and is cut off: before, never | 9 s |

Those are on short contexts. We had [ruled out](one-call-for-an-area.md#when-the-giver-is-lost) a second giver, since two would count the same room. But a site can always make its *own* part deeper, and that needs no agreement.
The giver later finds a revision that it did not give, as it would after a recovery, and gives its own again once it is no longer short.

On real traffic a silent site cut 65% of its `available_alone_kw` after 10 s, and 90% after 20. Relying on all of that left the area at 83% after 10 s, while the other site had room.
It is now relied on for 80%. The area then runs up to 12% deep for as long as the site is silent. Taking that back after half a minute would need a site to ease its own part, and was not built.

## At a fifth of the size

[The results](../docs/results.md#a-fleet-through-faults) are from seeds 1 to 5, or the first of those. Only seed 1 had been used before, at a twentieth. Each row was run on the commit that last changed its mechanism, and other work on the planner came in between.
The goal was five seeds of every fault, with and without rest. A run takes 7 to 35 CPU-minutes and up to 6 GB, and 31 of those 60 cases have been run.
The table is of the first 25, and [the later ones](#the-later-runs) were worse in some ways.

| Goal | Measured | What stands in the way |
|---|---|---|
| Cut off: 1,180 kW from 30 s later | Met on five seeds, and with rest on two | |
| The whole cut 60 s after the links return | Three of five. The others had 98 and 99%. With rest, 87 and 97% | Long answers that began while the site was alone. With rest, too few instances to sort answers on |
| Some links or a receiver lost: 90%, and no limit passed | Every 10 s mean kept 93%. Single seconds fell to 84%. A loss of power passed a limit by 0.9 to 2.1% | Long contexts need idle instances, which only the called site has |
| A shortfall is made up within 10 s | Met, to within 5% of where the other site settled | |
| Controllers down: 90% | Met | |
| A split: 80%, and whole 15 s after it | Under 80% for 2 or 3 s, and whole in time. With rest, over 80% but not whole | The reading itself. With rest it was not traced |
| Nobody refused beside room | Met without rest, but for one request in three losses of power, in which guests also displaced 8. With rest, 2,400 to 2,800 when cut off | The scorer counts machines that are off as room. A site would have to rest almost none |
| No gap over 3 s unless unavoidable, and then by at most 0.5 s | Missed: the worst in a run is from 0 to 8 s over. A loss of power left 14 to 17 others late, and a split 1 to 5 | Noticing takes 0.4 s at best, and clients take 0.9. In a split the scorer calls no gap unavoidable if the fault names the router's side |

### The later runs

To save time, each of these had its faults in turn, 90 to 120 s apart. Two sites were called, with five units of receivers. "Before" is the commit "List the packages to vet before npm runs, and mend a test's lint", and "after" is "Bring short contexts home first when a resting site cannot read all in time".
Both had the trial of saving slack, below.

| | With rest, seed 1, before | With rest, seed 2, after | No rest, seed 4, after |
|---|---|---|---|
| One site loses its largest receiver: the area's least second | 89% | 93% | 89% |
| A receiver loses power: least second, and seconds under 90% | 75%, 16 | 77%, 14 | 82%, 3 |
| The nearest receiver, of its limit | 101.5% | 102.5% | 102.1% |
| Refusals there beside room, and behind guests | 1, 0 | 64, 299 | 111, 52 |
| The site that took the call is cut off: the area after 10 s | 85% | 89% | |

A resting site is already near its deepest, so it has little with which to make up for another.
Twice in these runs and those of [a resting site](coming-home-to-a-resting-site.md), a receiver started one of its own long prompts again, 1.2 s after it lost the link to its guests' site. Its gate probably took the pause for a miss of the cache. That was not traced.

## A regression in the golden fleet

Since [prices](one-price-for-a-context.md), `fleet-with-faults` had needless waits at `east-1` and refusals at `west-1`. Neither was chance, and they had different causes. These are ten seeds at the pinned size, where those sites have 11 and 21 large instances.

| | Seeds with needless waits at `east-1` | Refused at `west-1` |
|---|---|---|
| 0.7.0 | 1 | 1 |
| **With prices, as 0.8.0 is** | **9** | **47** |
| The fewest instances keep no room for bursts of long contexts | 2 | 40 |
| That, and the emptiest instance saves slack for a context that found none | 4 | 11 |
| The same, once the context has waited for two fifths of its patience | 2 | 24 |

At five times the size there were no needless waits on four seeds, and `west-1` refused three requests in all.

The waits came from the forecast. It wanted 9 of 11 instances, where it wanted 5 while the pool was priced. So a limit that was 7% away pulled levers.
The third row mends that, but it [does not apply at a site with peers](contexts-beside-lanes.md#not-at-a-site-with-peers), so the waits remain (X10810).
The refusals are agents' turns of 30,000 tokens or more, about one in twelve. Every instance has a few short answers, and the youngest cannot wait for such a prompt. In 0.7.0 those turns had keepers.
Saving slack on the instance that would be busy longest gained almost nothing: 23 refusals for 26, on a single site where the emptiest gave 13 and 0.7.0 had 7.

Saving on the emptiest is the mend, but **it was left out.** It changes the course of every small run with agents, and with it `TestLongContextsComeBackToTheCachesThatTheyLeft` had a promise for 30 s that was 10% too high.
That is probably a weakness of status which another course only brought out, but it was not traced. That run also had the third row's change, and it was not repeated without. The commit "Trial: the emptiest instance saves slack for a long context that found none" has the change and its tests.
