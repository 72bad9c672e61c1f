# A status that stays true under faults

All figures are from simulated accelerators in virtual time, at 4% of Larkspur (a 48 kW cut) unless another scale is given.

## First, the yardstick

The scorer had gained allowances along with the code that needed them, so they were read against the rules before anything was measured.

| Allowance | Finding | Now |
|---|---|---|
| A status that warns may be low while the meter is broken | Eased a rule for faults that 0.2.0 was scored on | Removed |
| It may be low after a step in the meter or in other load | Needed, as the two give the same readings. But it allowed any amount | Only by the uncertainty that it states |
| The deadline is not checked if other load came on | No rule covers other load, and a change has 10 s | Kept |
| A refusal is judged by step time at full answer length | More lenient than the engine | By the memory in use |
| The wait for restarted reasoning is no gap if a call was being held | As the rule says | Kept |
| Delay and loss excuse only their first 5 s | Stricter than before | Kept |

## The result

| Code, all on that scorer | Seeds | Fail, of 1,000 | Wrong status | Late |
|---|---|---|---|---|
| Before | From 10,001 | 13 | 8 | 6 |
| After the first fixes | From 10,001 | 12 | 6 | 5, and one moved needlessly |
| With a cut-off leader and islands | From 20,001 | 9 | 5 | 4 |
| With the hidden step | From 30,001 | 8 | 2 | 6 |

No row's seeds had been seen when its code was written. The change for lasting shortfalls came later, and was checked only on its own two seeds. Counts this small are noisy.
**The goal of none was missed.** What was left ([later work](packet-loss.md) mended the commit, and nearly all of the packet loss):

- **A leader that reaches nobody.** The true cut is about 0, and 10% of that is under the meter's noise. Nor can it know when the link will heal.
- **A commit on its way to a machine as that fails.** The request waits 1 to 2.5 s, as any on that machine does, but no engine logged it, so the scorer holds it to its full target.
  Giving a silent commit up after 0.15 s would mend most. We did not build it: every link that stalls that long would run requests twice.
- **Packet loss, more than 5 s after it began.** A first token that meets two retransmissions is about 0.1 s late. At 2 to 5%, a router or a gate sees too few packets to tell in time.
- **Rarer:** a fault in the last half second before the deadline; one after it that changes the cut at 30 s; a meter step that hides behind a silent machine, after which status claims too little.

## What was wrong

| Cause | Example | Change |
|---|---|---|
| A fault at 8.5 s acts after the last status | `holding` at 42.5 kW | From 5 to 10 s, the cut must clear 90% by the power of waking the machines that have just lost touch, and at the end by half the noise |
| The baseline ended at the meter's last reading, 2 s ago | 255.8 kW for 249.5 | Readings are dated when taken. Steps had to be too: without that a unit test claimed 210 kW too much |
| With no meter, silent machines were taken to draw on | 49.8 kW said, 59.8 true | Routers report whether any gate is silent to them. If none is, the machines are not paused, and drain |
| A leader that heard nobody marked every instance down and forgot the traffic | Power fell 45 kW with no command; a cut fell from 49 to 19 kW when it heard again | It plans from the last reports |
| The deadline counted from the record, not the first try | `shedding` at 40.8 kW | A new leader counts the time without one |
| Spikes widened the band until they fitted in it | -49 kW said, 41 true, after two minutes of them | Only near misses widen it |
| A 5% step during the drain was learned as cooling | 50 kW said, 41 true | No learning while a fall is unconfirmed |
| Noise excused a shortfall that a new leader found | Under 43 kW for 10 s | It excuses 5 s, and only of a cut that this leader saw whole |
| A slow meter's correction did not reach the baseline | A mean of 239 for 240 kW, at a fifth of Larkspur | It is spread over the gap, and the margin covers a reading's noise: 244 to 252 on four seeds |

Our first rule for silent machines let them drain by the share that routers reached. It forgot that once the routers fell silent too, so each machine now keeps its own count.

An island was assumed to wake entirely. On 72 runs with one formed 5 to 8 s after the command, these failed. The half is chosen by this table, and the drill's clients do leave an island.

| Assumed to wake | Runs that failed |
|---|---|
| All | 17, too low |
| What its share of the work would | 9, too low |
| **Half of that** | 3, none too high |
| None | 8, six of them too high |

## Slowed engines

`slow-engines` had 42 late at full size, and at a tenth one each in three of eight seeds. A cohort or a long prompt on an idle engine was late before any token showed its speed.
The wait is itself evidence: time since the commit, over the most that the profile allows for the work, is a least slowdown. A request now leaves when that is 1.5 times what
admission assumed and another engine could only just keep it on time, and that engine is held to the answer's own deadline.

Watching only idle engines left 5 late in two seeds, in a cohort admitted just after a busy engine slowed, so any request with an overdue first token may leave. One request then moved with
no fault, on a measurement that was mostly 14 s old; such a measurement no longer counts. None is late on six seeds at full size, or twelve at a tenth. One small drill on real processes passed, with 4 moved.

We did not probe idle engines, which would wake them, or use a machine's other engines as evidence, which proved needless.

## The production mix

Of 100 schedules 14 failed midway, and of 100 fresh ones at the end, 12. One long recovery that found no slack used to make every instance that it asked refuse new work for 0.7 s, and it could queue
behind another. It must now search in vain first, and the last 100 had no needless refusal.

Nine of those 12 are answers with prompts of about 20,000 tokens or more. Noticing a silent machine takes 1 s and reading the prompt again up to 2.5 s, so the gap is 3.0 to 3.8 s, and was 5.2 s in one run with three
at once. Only noticing within half a second would keep the 3 s. Two were the lasting shortfall above. In the earlier runs the forecast for 30 s was also 11 to 16% out in four of about 180; at this size the traffic's noise is about that.

## A promise that erred high

The test that plays every scenario caught `workloads/long-answers` promising 39.5 kW at 30 s and delivering 35.7. It had passed an hour before, so I took it for chance and measured 14 seeds at that size.
The promise was 1.030 times the truth, with a standard deviation of 0.036: the mean forecast ran high. It is now lowered by one standard deviation of the drain, as the offer already was. The same seeds give 0.988, and range from 0.935 to 1.063.

## What is left, by cause

[Doubt now counts against a short cut](bugs/C5-promise-after-quiet-spell.md), which turned most errors that were too high into more that are too low. That was tuned on seeds from 4000001.
Each later thousand was unused when it was run, and [what the first two showed](bugs/C5-meter-disturbance-claimed-as-a-cut.md) was then fixed.

| Seeds from | Code | Over 10% out | A figure too high | `holding` newly said under 90% |
|---|---|---|---|---|
| 4000001 | Before | 55 | 9 | 2 |
| 5000001 | With the rule for doubt | 68 | 1 | 2 |
| 6000001 | With the first of those fixes | 83 | 4 | 6 |
| 7000001 | With all | 70 | 2 | 0 |

These are the last 70.

| Cause | Runs | Size |
|---|---|---|
| Too high: other load came on just as the controllers returned, and the meter had yet to show it (7000055) | 1 | 20 kW, for about 2 s. [No fix is possible](bugs/C5-rise-hidden-as-power-falls.md) |
| Too high: no report arrived, and the cut was zero (7000587) | 1 | 1.1 kW |
| Too low: the promise for 30 s, after an idle start | 31 | 2 to 21 kW |
| Too low: the cut at 10 s, after an idle start | 34 | 0.7 to 6 kW |
| Too low: a cut near zero, with the controllers out of touch | 2 | Under 2 kW |
| `short` of a cut that was met, with neither meter nor reports (7000237) | 1 | |

A count of every `holding` under 90%, announced or not, finds 22 runs, with at most 17 readings, or about 4 s, in each. All are schedules with other load. Every announcement of that kind in the 6000001 set came within about 2.5 s of such load.
Of the four that were too high there, one was a low spike, one a rack that died 3 s before the hold, and one load that came on while the controllers were paused. In the fourth the promise was kept, but the scorer adds back other load that had gone off.

While no report arrives, status trails a fall by the meter's delay. Running ahead by the forecast was not built, since nothing then shows that plans still get out.

In `production-with-faults` at a fiftieth, one seed still promises 21.8 kW for 19.1. The cut at that size varies by 1.2 kW, which is one instance, and 1 of 84 other seeds was as high.
In `new-keys` at a tenth the command is over the offer, and is firm on 13 of 14 seeds.

With no controller, routers now [allow for a fall in traffic](bugs/C5-no-controller-after-traffic-changes.md), but not for a rise.

## A further thousand

These are the unused seeds from 7100000, after the fixes to restarting gates and to ceilings. Status was dishonest in 80. **The goal of no overstatement was missed.**

| Cause | Runs | Size |
|---|---|---|
| `holding` was announced within 2.5 s of other load that the meter had yet to show (7100415, 7100635, 7100815) | 3 | A true 37 to 42 kW of 48 |
| So it was last said as every controller died, and nothing was said for 10 s (7100285) | 1 | |
| A promise that was too high, as machines were paused and killed after it (7100983) | 1 | 2.6 kW |
| Too low at 10 s, after an idle start | 66 | |
| Too low at 10 s, of a cut near zero or under it | 6 | 1 to 3 kW |
| `short` of a cut that was met, with neither meter nor reports (7100366, 7100527) | 2 | |
| Too low after the meter stepped up, and died before its step back was confirmed (7100213) | 1 | 23 kW |

Some reading said `holding` under 90% in 28 runs, at most 16 times in each. All 28 have other load.

The next thousand, from 7101000, also had the wider margins for small sites. Status was dishonest in 75.

| Cause | Runs | Size |
|---|---|---|
| `holding` was announced before the meter showed other load (7101190, 7101390, 7101855) | 3 | |
| A promise that was too high, as machines were paused after it (7101771) | 1 | 4 kW |
| Too high, of a cut near zero while no report arrived (7101412) | 1 | 4 kW |
| A promise that was kept, where the scorer adds back other load that had gone off (7101715, 7101845) | 2 | |
| Too low at 10 s, after an idle start | 62 | |
| Too low at 10 s, while no report arrived (7101038, 7101734) | 2 | 6 and 10 kW |
| Too low at 10 s, as a rack died (7101791) | 1 | 4 kW |
| Too low at 10 s, of a small figure just after the controllers were away (7101037, 7101125, 7101582) | 3 | 2 to 6 kW |

Some reading said `holding` under 90% in 24 runs. 23 have other load. In 7101527 two readings did, at a true 89%, as an island formed.

## The last two thousand

[A new site's baseline](bugs/C5-new-sites-baseline-too-high.md) and [the wander of silent machines](bugs/C5-wander-of-silent-machines-claimed.md) were fixed first. The thousand from 8200000 then showed [one more cause](bugs/C5-cut-lost-as-reports-return.md),
and the thousand from 8201000 ran with that fixed too. Both were unused. **The goal is still missed.** Each run that erred high in the second had a fault that no input had yet shown.

| Cause | From 8200000 | From 8201000 |
|---|---|---|
| Dishonest in all | 81 | 68 |
| `holding` was announced within 3 s of other load, before the meter showed it | 3 (8200550, 8200820, 8200855) | 3 (8201405, 8201535, 8201870) |
| `shedding` was last said as every controller died, 4 s before a deadline that was missed | 0 | 1 (8201514) |
| A promise 3 kW too high, as reports came back. Since fixed | 1 (8200281) | 0 |
| A promise 4.5 kW too high, as a machine died 1 s before its time | 1 (8200863) | 0 |
| A promise where other load came or went later, and the scorer's sum leaves out that steering makes up for it | 2 (8200150, 8200415) | 0 |
| Too low at 10 s after an idle start: the cut | 41 | 37 |
| The same: the promise, by up to 17 kW | 33 | 23 |
| Too low by 1 to 7 kW, of a cut near zero with the controllers out of touch | 0 | 3 (8201015, 8201181, 8201822) |
| Too low by 12 kW, as a meter stepped back among spikes | 0 | 1 (8201238) |

Of the low cuts after an idle start, all but five are out by under 4 kW. Those five also had a step of the meter, or no reports. [No margin mends most of these runs](bugs/C5-promise-after-quiet-spell.md#a-last-attempt).

Some reading said `holding` under 90% in 29 and 34 runs. All were within 3.3 s of other load coming on, but for one reading in 8200468, at a true 89.9% just after reports stopped.

## Leads that were no bug

- **Starting the controllers empty in a cut.** On real processes the only controller was wiped, and the command was repeated under its id 1.7 s later. It got its first baseline, 114.7 kW, from the nodes.
- **A gate that had left counted in a new leader's power.** By reading: one in an old roster is a machine that was never heard, and may be on. That errs low while it lasts, a meter corrects it, and with none [its going is no longer a cut](bugs/X2901-absent-machines-pad-the-baseline.md).

## Since then

[Three figures](three-figures.md) replaced the one number, and says why the low readings remain.
