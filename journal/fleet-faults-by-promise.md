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

The first two are the age of one plan, and the third looks the same. I changed neither the system nor the scorer for them. The promises that were too high, and [F4](leaving-a-lost-site.md), are open.
