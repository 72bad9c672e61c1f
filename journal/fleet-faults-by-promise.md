# Which promises the fleet's random faults break

All figures are from simulated accelerators in virtual time: four sites at 0.04 of the size, with 200 random schedules of short contexts (seeds 5001 to 5200) and 30 with agents (501 to 530).
Only 162 and 10 pass every rule of the scorer. That count puts a lost answer and a modest figure in status on one level, so I sorted the failures. A run can be in several rows.

| Runs with | Of 200 | Of 30 with agents |
|---|---|---|
| An answer lost, failed, doubled, moved with no fault, from the wrong model or out of place | 0 | 0 |
| More sent than was leased | 0 | 0 |
| A shortfall not reported 10 s after the call | 1 | 0 |
| The delivered cut overstated | 1 | 1 |
| A cut still under 90% of its target 30 s after the faults ended | 0 of 17 | None could be judged |
| A short cut's promise for 30 s too high, overtaken by a later fault (F3) | 4 | 2 |
| That promise too high otherwise | 4 | 1 |
| A figure understated, at a site that lost power (F3, F4) | 13 | 7 |
| A figure understated elsewhere | 5 | 6 |
| Late requests | 11 | 12 |
| A gap as long as reading a context again | 0 | 14 |
| Needless refusals | 2 | 2 |
| A site's own request displaced by guests | 0 | 1 |

A cut's return is no rule of the scorer. I judged it from true power, where the called site kept its power, no peer was called, and the command outlasted the faults by 30 s. Few schedules do, so that evidence is thin.

## The three runs that overstate or report late

- **5189.** A peer lost power 1 s before the deadline. The cut was met until 0.2 s before it, and status said `short` 0.1 s after it.
- **5140.** The site was cut off 1.6 s before the deadline, and its cut was falling by 50 kW a second. Status already said `short`, with 40.3 kW for a true 33.8.
- **523.** A receiver was called 7 s after its neighbour lost power. Status said `short`, with 25.5 kW for a true 21.6, on a site of 300 kW whose power moved by 6 kW in that second.

The first two are the age of one plan, and the third looks the same. I changed neither the system nor the scorer for them.

## A peer that is lost just before the deadline

The same 200 schedules gave the same counts just before 0.6.0, and the same three runs. I had taken those for rare, but only the timing is rare. So I aimed faults at the last 2.5 s before the deadline: the called site is cut off, or the peer whose clients come to it loses power.
The lost answers then take 70 kW a second from a cut of 52, and status is about 0.3 s behind. But routers miss the peer's pings half a second before the first answer arrives.

Routers now report that. While most do, status takes every idle instance to be about to wake, as it already did for machines that lose touch. It warns at the deadline, announces no hold, and takes from a short cut what could come within one plan. No plan changes.

| 30 aimed runs, on unused seeds | Before | After |
|---|---|---|
| A shortfall not reported at 10 s | 5 | 0 |
| The cut overstated, by the scorer | 2 | 0 |
| The cut understated | 8 | 16 |
| Any reading said `holding` under 90% | 8 | 0 |
| Each run's worst overstatement at any moment: median, and most | 16 and 29 kW | 2.4 and 15 |

**So this turns high errors into low ones, and as many runs fail.** No figure stays within a tenth of a cut that falls so fast. Against true power interpolated to the moment of the reading, two runs are still 3 and 5 kW high at the deadline.

The first version had two faults of its own, which seeds from 6001 showed. Its warning came with a promise that still counted on the silent peers (6171, 6284); once all are silent, it is now the site's own. And a suspended link, which is silent all the time, gave false alarms (6182).

Of the three runs above, this mends only 5140, which now errs low. The site in 5189 was cut off, and could not see its peer die. 523 is still 4.6 kW high for one plan.

## What still makes a promise too high

| Cause | Seeds |
|---|---|
| A later fault that the scorer does not name as one: a delay, a fault within the site, or one before a late part's own deadline | 5092, 5110, 6257, 6287, 7061 |
| A lost peer's clients had come, and their rate, or the room left for them, was not yet known (F3) | 5093, 7039, 7049, 7115 |
| A small site's noise (C5) | 5149, 6164, 7079, 711 |
| The site had just restarted | 514 |

These are read from each run's status beside its true power. I did not replay them without the fault.

I tried two cures for the second row, on ten runs of a site that is cut off and then gets a lost peer's clients. The true cut is about 7 kW.

| | Too high | Error of the five with a fault after the call |
|---|---|---|
| As it is | 3 | -3 to +7 kW |
| Take off the share by which the last second's arrivals passed the rate. Commit "Allow for a lost peer's answers in status, and try allowing for a rise in traffic" | 0 | -9 to -22 |
| Keep 1 s of the old rate at a rise, in place of 3. Not committed | 2 | -5 to +7 |

Neither was kept. Arrivals are far over their new rate for those first seconds, probably because resumed answers count among them.

I guessed that the third row came from cooling that still warms up at 70 s. It does not: on 16 seeds the promise is 0.8 kW high at that age and 0.6 at 300 s, with a deviation of 1.4.

## Two other findings

**A site whose power came back sent work away for nothing.** In 6149 that work ran in a called site's baseline, which is forbidden. The new leader found the site idle, took its clients' return for noise, and aimed 28 kW under its limit of 205.
It happened on 21 of 24 seeds after an outage of 7 s. The return now counts as a surge, as a lost peer's answers do, and it happens on none of them.

**The promise of -77 kW on `groups`** at 0.32, seed 28, was a wrong figure, and no fault caused it. It is now -89 kW for a true 46, and -125 for 48 with no faults.
That schedule is idle until 12 s before the call, so the cut at 10 s really is -186 kW. Groups empty only as their longest answers end, and none of those had yet. With steady traffic the promise is 627 kW for 624. It is [C5's quiet spell](bugs/C5-promise-after-quiet-spell.md).

## The table again, on unused seeds

These are seeds 7001 to 7200 of `ebbgate lab faults fleet/short-contexts --scale 0.04`, and 701 to 730 [with agents](taking-work-back.md#the-problem). "After" also has [F4's fix](leaving-a-lost-site.md#the-real-cause).

| Runs with | Of 200: before | After | Of 30 with agents, both |
|---|---|---|---|
| Every promise kept | 160 | 160 | 13 |
| An answer lost, failed, doubled, moved with no fault, from the wrong model or out of place | 0 | 0 | 0 |
| More sent than was leased | 0 | 0 | 0 |
| Work drawn into a baseline | 1 | 0 | 0 |
| A shortfall not reported 10 s after the call | 0 | 0 | 0 |
| The delivered cut overstated | 0 | 0 | 1 |
| A promise for 30 s too high, overtaken by a later fault (F3) | 3 | 3 | 1 |
| That promise too high otherwise | 6 | 5 | 1 |
| A figure understated, at a site that lost power | 15 | 15 | 1 |
| A figure understated elsewhere | 8 | 10 | 5 |
| No status for over 2 s | 1 | 1 | 0 |
| Late requests | 10 | 10 | 10 |
| A gap as long as reading a context again | 0 | 0 | 12 |
| Needless refusals | 1 | 1 | 0 |

**The counts have hardly moved.** The overstated cut is 12.2 kW for 10.2, on a site of 290 (728). In 7124 a site's power came back while its controllers could reach no node; that was not traced further. I did not judge cuts' returns again.

The scenarios in `fleet/faults`, at 0.04:

| Passed, of 3 | Before, seeds 1 to 3 | After, 11 to 13 | Why the rest fail |
|---|---|---|---|
| `leaders-die`, `receiver-is-called`, `slow-links` | 3 each | 3 each | |
| `called-site-cut-off` | 2 | 1 | A promise 11 to 15% too low. Two of the three also had one or two unavoidable gaps |
| `receiver-loses-power` | 0 | 0 | 4 to 16 late of 325,000, most of them unavoidable gaps. Three of the six refused beside room |
