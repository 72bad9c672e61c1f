# Recorded commands go on without a leader

All figures are from simulated accelerators.

## The problem

Nodes knew only the cut in force. With one of three controllers dead and another restarted there is no leader, by the [rejoin guard](rejoin-guard.md),
and a scheduled cut was then never started. The controller's loop also existed twice, in the controller and in the virtual drill, so any cure had to be written twice.

## What was built

| Part | Why this way |
|---|---|
| Every plan carries a schedule: stages of open instances over time | A copy of the commands is played forward by the same rules that the ledger applies. Nodes only interpolate, so ceilings, ramps and commands alongside each other need no code on them |
| The order of waking is a group for each slot, and the slot's hash within it | A rank for each slot is a random byte, which does not compress. Even so a plan in a cut grew from 2.1 to 3.9 KB at 5,000 slots |
| Gates tell the next leader what they started | Assuming that every recorded command was carried would claim cuts on a site that was switched off |
| A caught-up controller stands in | Its version is the last leader's plan plus a counter. A term of its own would outrank a leader that is alive beyond a partition |
| A stand-in must have the digest of the newest plan | A follower can hold a plan whose command it has not applied. It would then undo an acknowledged command |
| Nodes choose the stand-in, by majority | It needs no second election, and the one that can hear the fleet wins |

The loop is `core/loop`, with five named states, and both shells drive it. The alternatives in that table were reasoned about, not built.

## Sizing a cut that nobody steers

Larkspur at peak in virtual time, with all controllers killed 5 s before the start. Peak and mean are in kW; the mean is from 30 s.

| Sizing | 300 kW: t90, peak, mean | 1,000 kW: t90, peak, mean |
|---|---|---|
| The planner's steady model, closing extra for what still drains | 4.6 s, 500, 382 | 7.8 s, 1,274, 1,029 |
| Placement taken as random; reopening 2 s ahead | 69 s, 358, 292 | 7.9 s, 1,078, 991 |
| The same, with a margin of twice the noise, up to a tenth of the cut | 5.3 s, 346, 308 | 8.0 s, 1,104, 1,026 |

The first row was 80 kW too deep because routers without plans know no loads, and random placement leaves more instances idle than two choices do.
An unbounded margin of twice the noise held 57 kW for 50 on a twentieth of the site, on real processes; a margin of 0.9 of the noise let the 300 kW cut dip to 264.

For ceilings, a flat 1.5% of headroom failed where it mattered: a ceiling above the site's draw closed nothing, and 30% more traffic passed it by up to 49 kW.
Sizing the open set for that traffic held it.

## A wrong guess

We took it that a cancellation would cross a partition between controllers with the offers that routers make. The test showed otherwise: each side's plan
marks the other's gates as silent, so no offer crosses, and the stand-in's side delivered the cancelled cut. Pings now carry plans too, and a stand-in stops when any node reports a better one.

## Results

With placement by lifetime. On real processes, with 50 large and 200 small instances (`scheduled-no-controllers.yaml --scale 0.05`), a 50 kW cut had a t90 of 9.4 s,
held 50 to 55 kW and ramped back on time, with none of 34,478 requests late. At full size in virtual time, for 1,000 kW:

| Case | t90 | Peak | Mean |
|---|---|---|---|
| All killed 5 s before | 7.9 s | 1,083 | 1,027 |
| All killed 0.5 s before | 3.6 s | 1,550 | 1,048 |
| All killed 33 s before | 10.7 s | 1,038 | 971 |
| The same, and traffic then rises by a fifth | 10.3 s | 1,095 | 1,030 |
| The same, and it falls by a fifth | 116 s | 1,002 | 913 |
| One controller left | 4.0 s | 1,034 | 1,017 |

## What is left

- The stages assume that work has been spread. A fleet that is still prepared drains faster, and overshoots for about 15 s.
- Nodes hold a level, from the last baseline known. Routers have since come to [lower it if traffic falls](bugs/C5-no-controller-after-traffic-changes.md) before the start.
- On the production mix, 700 kW held 622 to 643, and 1,000 held 933, with 2 of 1.1 million requests late. The cause is not known. Dropping the allowance for random placement gained 8 kW,
  and a longer warm-up 21. Once nodes kept their lanes without plans, three seeds at 0.3 of Larkspur held 678 to 697 of 700, and 997 to 1,044 of 1,000. Each of the deeper runs had 1 to 3 flexible
  answers with one gap of 1.1 to 1.4 s, about 100 s or more into the cut. That is not traced.

## Streams after a failure

Nodes prefer a follower, so after a leader's death all 1,040 streams moved to the one follower that the quorum needed. A leader with no follower to spare now ranks with them.
In `bench/controller` the streams then stayed at 539 and 502. After a follower's death its nodes choose at random, which left 830 on the other and 211 on the leader.

## The rules in detail, as of 0.6.0

### Without a leader

**With no controller**, nodes follow the schedule in their last plan, which covers every command that is in force or scheduled. After the next 16, commands share up to 16 levels, and each takes the next one down. Outside a command they open every instance that is not cordoned.
A cut that has yet to start also has a layout for half the traffic. A router moves toward it by as much as the requests that it has had admitted have fallen, over the baseline's window, between the last plan and the start. It tightens the cut again if they return.
Nobody corrects the cut, so it [drifts with traffic](../docs/known-issues.md#offers-and-cuts). Gates tell the next leader which commands they started, and it records them.
A router caches its roster and its plan in `--data-dir`, which defaults to a directory under `$STATE_DIRECTORY` or the user's cache directory. With that cache and a certificate file, it can restart while every controller is down.
If no controller or gate then gives it a plan within 2 s, it follows the saved one by its own wall clock, and tells the next leader what it started. A command that fell due while the router was down counts as started at its return, or not at all if it was over.

**With a controller but no quorum**, that controller stands in after 1 s, if it has caught up since it started and most gates reach it. Its record must have every change that the nodes' plan has, and may have more; one that lacks a change, or is from before a recovery, sends the gates on to another. Its nodes keep looking, and leave it for a later leader that they can reach, usually within 5 s.
A stand-in steers the recorded commands, answers for status, and enrols nodes. It takes no new command, and cannot change the roster: new routers serve, and so does a gate that restarts at its old address, but a gate that is new, or had already left, waits for a leader.

Nodes that hear of a cancellation from nobody still deliver the cut.
