# A command means what was confirmed

**Partly superseded** by [ceilings-by-name](ceilings-by-name.md). A ceiling now replaces a command, or is replaced, only by name.

## The problems

- A cut that was postponed with `replaces` still ran in full. The rule read `replaces` as "end that one when this one starts", even for one that had not begun.
- After a slip of 5 MW was released, a command for 5 kW showed "3,702 kW asked", power went on falling, and its settlement kept a shortfall of 4,109 kW.
  The planner got one order, so the other command's ramp was passed as this one's cut. And that ramp began from what was asked, which had never been there.
- Ten minutes' notice gave 90% after 94 s, just as no notice did.

## The choices

**Naming a scheduled command cancels it.** The cost is that `replaces` can no longer chain two scheduled steps; give the first its true end instead.
Drills had chained them without anyone meaning to, and one test showed it at once.

**An entry carries the site's power.** A command's release starts from the cut that this leaves, and so do limited ramps. An end may be noticed late, by a new leader or a stand-in,
so the ramp is laid through the power found then. It can therefore never ask for less than the site draws.

The order has the other command's ramp in a field of its own, which is steered to and never reported. We considered making the released command the order until its ramp met the other's level.
That needs no new field, but status would say `releasing` for a minute while a grid event was in force.

**Old entries replay by the old rules,** chosen by the entry's format. A migration that cancelled old postponements would rewrite cuts that really ran, and that may have been settled.

**Notice is an early start.** The leader already makes and records starts, so it makes this one sooner, by the forecast's time to the whole cut and 3 s.
That freezes the baseline first with no new mechanism. The command takes over from others only at its own start, or an early start would shorten the one before it.
A cut beyond reach begins in time for 90% of what five minutes could give; the rest comes mostly from cooling, too slowly to be worth the lost readiness.

On 200 simulated instances with answers of 5,000 tokens, 40 kW took 94.5 s to reach 90% as a surprise, and was there at the start with notice.

## What went wrong

- A cut that was cancelled while it shed ahead was given the usual minute's ramp. A test that compares it with a site that never had the command was 74 kW apart. It now gives power back at once.
- The scorer took a scheduled command's baseline from the 30 s before its start, which now holds the cut itself. It ends where status first shows the command.

## The rules in detail, as of 0.6.0

### Overlapping commands

A new command replaces the one in force. If it would allow more power or end sooner, it must name that one in `replaces`, or it is refused.
Naming a scheduled command cancels it at once, whenever the new one starts. Naming one in force ends it when the new one starts. Naming one that has ended is refused.
With `alongside`, it neither replaces nor is replaced, except by name. The site keeps to every active command, so the one that allows the least power at the moment binds, its ramp included.
Each is judged by its own baseline and deadline. If any is short, status says so and gives its figures. A command whose ramp has yet to reach the level of another leaves that one in force.

A release starts from the cut that was really there (`end_cut_kw`). With `ramp_up_kw_per_s`, it lasts long enough to give back what was held of the traffic at that time (`rise_kw`). If a shallower command stays in force, power climbs along that ramp to its level, and status gives only its own figures.

The baseline is the meter's mean over `baseline_window_s` (up to 900) before shedding begins, and is then frozen. Where the meter was silent for over half of that time, it is marked as the model's.
A command that starts during another, or during its release, keeps that one's baseline, unless that no longer describes the site or it sets `fresh_baseline`.
One that names another in `baseline_of` takes the baseline of that one, or of another that names it, if either has started. The grid link keeps one baseline for an interval that way.
A ceiling passes its baseline on only if it has held the site under that ever since. Otherwise the next command counts from recent power, and so does the offer.
A ceiling that has held nothing back for 30 s is `slack`: the site follows its commitment as with no command, and steering resumes as soon as power would pass the ceiling.
If no controller watched part of the window, gates tell what they drew, and engines whose gates were down count as idle. Failing that, the window is shorter.
Power that is only guessed, for machines that have not reported, is no part of a baseline. A leader with no memory has none until most machines report, or for 10 s after the first does, so a command waits.
If gates or a stand-in began a command while no controller led, their start and baseline stand, even if a leader has since started it again.
