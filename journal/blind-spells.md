# Staying honest while the controllers are away

## The problem

Status must be within 10% of the true cut 10 s after a command. Of 2,000 random fault schedules in virtual time (200 instances, a 48 kW cut), 14 broke that
or the rule for the hold. Printing status beside true power for each showed five causes, where one had been suspected.

| Cause | Example | What was done |
|---|---|---|
| A command came just after a spell with no leader, and its baseline rested on a few old samples | 268.9 kW against a true 264.7, which is 9% of the cut | Gates tell their past |
| The controllers died in mid-drain, and the fallback set reopened instances too early | 40.8 of 48 kW at 10 s | The fallback allows for the drain |
| Readings from a blind spell were thrown away, so overlapping islands kept the estimate from ever being corrected | 48 kW reported and 57 delivered, for 10 s | One history of beliefs |
| A fault came in the last 3 s before the deadline | An anchor killed at 9.8 s | Nothing: no reading can exist yet |
| The leader reached no node, so the true cut was about 0 | -1.0 kW reported, 0.2 true | Nothing: 10% of 0.2 kW is under the meter's noise. Status now says `short` at once, and why |

## Gates tell their past

Nobody but the gates is awake for the whole of a controller outage. A spread fleet also draws about 1% less than a prepared one, so the last leader's samples are
biased as well as old, at any size of site.

- A running mean for each instance needed no change to the shells, but would add a number to each of 250,000 instance reports a second at ten times Larkspur. Not built.
- One mean for each gate gives the baseline, but not the model of 2 s ago, which the first meter reading must be compared with. Not built.
- **Thirty one-second means, sent only by a gate whose plan is stale,** give both and cost nothing in normal operation.

## One history of beliefs

The estimator had a flag or a timer for each time that a reading could not be compared with the model: a cold start, a blind spell, a new island. It now keeps,
for each recent step, the model, the part put down to silent machines, and how wrong that part could be. A reading corrects the step at which it was taken, and
later steps in so far as the same machines are still silent. The flags and timers went, and the reference run's figures did not change.

## The fallback set

Keeping the last plan's closed instances closed until the deadline was the first idea. It was dropped unbuilt: a small cut's first plans close nearly everything, so losing
the controllers would have caused a cut ten times as deep. The fallback is instead the settled allocation for a target lowered by what will still be draining at the deadline.

Aiming it at 95% of the cut left the example at 42.9 kW, just short of 90%; aiming at the whole cut mended it. The price is depth: if the controllers stay away, one schedule
held 53.4 kW for a command of 48.

## What fresh seeds found

Seeds 3,001 to 4,000 showed one more real fault. A meter froze while no controller ran, and the next leader took its first reading as the truth, so status was 15 kW wrong for 10 s.
A meter is now believed only once it moves, and a reading that proves stuck gives way to the predecessor's trim.
