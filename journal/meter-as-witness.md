# The meter is a witness, not an oracle

**Partly superseded** by [one-floor](one-floor.md) and [three-figures](three-figures.md). A bound replaced the filter, and status now has three figures.

All figures are from simulated accelerators and a simulated meter.

## The problem

Release 0.2.0 believed any reading that was above a tenth of the model and unlike the one before. One 0xFFFFFFFF from a Modbus meter went into
the 30 s mean, the baseline became enormous, and a site that cut nothing reported full delivery in status, exit code and settlement. A mistyped
`--baseline` did the same, and the next command inherited it. With no meter and half the configured cooling, a 240 kW cut held 232 kW under `holding`.

## What cannot be known

A 300 kW load that goes off and a meter that starts to read 300 kW low give the same samples, and the accelerators say nothing of either.
No filter separates them, so the question is which mistake to make. The choices considered:

| Choice | If the step is real | If the meter is wrong |
|---|---|---|
| Believe every lasting step | Right | A cut is claimed that did not happen |
| Believe none | A rise eats the cut unseen | Right |
| **Follow it, but never count a fall toward the cut** | A rise is made up for; a fall leaves the cut deeper than claimed | The cut is deeper than claimed |

Only the third was built. It is one rule: the trim may not fall below what the baseline included. That also covers slow drift, a scale that shows only as
power falls, and a meter that heals during a command. Its price is over-delivery: with the meter reading 1.5 times too much from 20 s before a 240 kW
command, the site cut 304 kW. Settling on the utility's own file gives the credit back where a fall was real.

Two checks set a reading aside for good instead. The site cannot lose more other load than it had. And other load stays put while the fleet moves,
whereas a wrong scale moves with it.

## What the random schedules changed

The schedules ran at 4% of Larkspur, with one or two more meter faults each than the stock ones.

| Version | Seeds | With a wrong status |
|---|---|---|
| Outliers set aside, steps followed after 5 s | 1 to 200 | 8 |
| A rise withholds the claim while it is in doubt; meter faults and other load in separate schedules | 1 to 600 | 22 |
| A jump goes on until a reading is nearer the model; the trim works while power moves; the scorer's allowances below | 1 to 600 | 5 |
| The same, with a new leader following its predecessor's jump | 1001 to 1600 | 6 |
| A reading weighs as much as the time since the last; a smaller margin for a confirmed model | 2001 to 2600 | 5 |

- **Wrong guess: a suspect reading can simply be ignored.** A real rise then stayed `holding` through 2 s of delay and 5 s of confirmation, and two rises in a row restarted the wait.
- **Wrong guess: a wide band while power falls is harmless.** It let one reading of a 6% step pass as good, which ended the jump, and the trim swallowed the rest.
- **A new leader took a slow meter's old value for a fresh rise** of 57 kW. The last reading is now part of what a leader leaves.
- **A once-a-minute meter trimmed as weakly as a once-a-second one**, so an error of 28 kW from start-up entered the baseline, and the cut fell to 219 of 240 kW. Weighed by its span, the least is 233 and the mean 237: still not firm.

The scorer gained a rule and some allowances, so the rows above are not all on one yardstick. It now fails a status that gives 90% before the cut has reached 80%; it used to look only at 10 s
and at whole 10 s windows. It lets a status that warns claim too little after a step, or by its stated uncertainty while the meter is broken: with no meter, a silent machine that
has drained looks like one that is paused. It gives 10 s to notice other load. A load that comes on while the meter is broken cannot be seen by anyone, so no schedule has both.

Still wrong: a real rise while some machines are silent is put down to them, and is lost for a few seconds when they return (seeds 465 and 2340). A baseline that spans a spell with
the controllers cut off can be a few kW high (2314, 2342). The others are forecasts for 30 s, a cut near zero, or the first status after a pause of all the controllers.

## Cooling, and no meter

The filter in this section was later [replaced by a bound](one-floor.md). The margin stays.

Facility power is a weighted sum of IT power now, IT power through the configured lag, and the lead of a plant four times as quick. A Kalman filter learns the weights, only while a cut settles,
since at other times the model's own noise is most of what moves. In a unit test it finds cooling shares of 0, 0.1 and 0.4 to within 0.07 in one cut, from a configured 0.2.

Its covariance is the margin when there is no meter: two standard deviations, which reach to cooling that does not follow load at all. Half is taken off the claim. The weak-cooling site above now holds 263 kW, which is firm but not steady.
At first a meter that had worked and then failed got the same margin, and a correctly configured site cut 275 kW for 240. A meter that agreed with the model to 0.5% is evidence about the config, so the margin now
shrinks with the trim: 248 kW. A site whose cooling is the right size but constant, and whose meter fails before its first cut, would be short unseen.

## Given baselines

Refusing every odd baseline would drop a grid's command, and a scheduled one cannot be judged until it starts. So a factor of two is refused while the sender is there, and a quarter is `disputed`:
the cut is still made, from the lower figure, and nothing is claimed. The ledger replays old entries, so only those marked `vetted` get these rules.

## Which samples a report counts

A sample stands until the next, for at most 1.5 times the usual spacing. These are listed but not counted: `implausible` (zero or less), `invalid` (a code for "no value"),
`outlier` (a spike, an unconfirmed step or a wrong scale) and `stuck` (one value for over 30 s, unless the meter always refreshes that slowly).
In a utility's file, a reading that is empty or not above zero is a gap, and where the hold covers part of an interval the target is in proportion.

## The rules in detail, as of 0.6.0

A jump that lasts 5 s, or two minutes outside a command if it is very large, is taken for other load. A rise comes off `delivered_kw` from its first reading, so one spike can turn status `short` for a second.

## A level that was not yet fixed moved the baseline

The release's check called a small site 40 s after its start. Its baseline was 57.1 kW, where the 30 samples in its own report averaged 54.1, so status and the report overstated the cut by 3 kW throughout.
Until two steady readings agree, each reading sets the level anew, and a new level also corrects the past. Under bursty work that lasted 30 s, and every second then carried the last reading's error of timing.

We weighed three cures, and built the last. Keeping every metered second at its reading would keep a first spike too. Moving the level only by what timing cannot explain fails when a steady reading follows an unsteady one, since it then shifts seconds that were right.
So metered seconds stay at their readings as far as the swing in work could explain the move. In a test with swinging work, the baseline's error fell from as much as 6.4% to under 0.5%.
