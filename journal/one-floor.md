# One floor for the meter to correct

All figures are from simulated accelerators and a simulated meter, in virtual time unless they say otherwise.

## The problem

In 0.3.0 a miss between meter and model could go to a trim with three speeds, or to a Kalman filter that learned how cooling follows load, and each had to undo the other's moves.
Baselines came from three traces that had to be kept in step. Two faults showed what that cost.

- **An edit of `host_w_per_accelerator` in a cut.** The hosts were part of the model's load, and the trim was what the meter showed beyond that. The next planner inherited the old trim under the new load,
  and the true cut fell to 2 of 8 kW under `holding`.
- **A jump in traffic 15 s before a command.** Outside commands, cooling was taken as settled within 5 s. The real plant takes minutes, so the trim went negative, and in the command that looked like a fall
  that only the meter showed. Status gave 11 to 14 kW for a true 26 to 29.

## The least code first

| Try | Result |
|---|---|
| Move a change of the hosts' power from the trim to the load | Mended the first fault |
| Excuse the trim's fall by the cooling that may be pending | Two seeds of three now said `holding` at 3.4 and 4.3 of 8 kW. The model still had cooling falling while it rose |
| **Let cooling always lag**, but for an estimator's first 30 s | One seed still did, which went with a wider margin for small cuts. A baseline on a ramp was then 26 kW high, which the old error had hidden |
| Centre the baseline's window by half a second | A meter at 1.5 times for 20 s of the baseline now cost 9% of the cut, since one trace's window had moved and another's had not |

The last row decided it: the three traces were the fault.

## What replaced them

The estimate is work above idle, its cooling, a part for silent machines, and a **floor**. Hosts and idle power are in the floor, so neither an edit nor a gate that joins can move the estimate, and the code that
made up for those went. There is one history, of a sample a second. A believed reading is written into its second's floor, so the baseline and the floor that a cut is counted from are means of the same samples.

One rule corrects the floor: a miss within 0.5% is followed over 6 s, and less while work moves fast; the rest over 1 s.

In place of the filter there is a bound. In a command the floor's fall is not claimed, but for a fall that keeps pace with cooling, at up to twice the configured share and never more than 1% of the site behind.
The second condition is what keeps a step that the drain hid from being credited later. A bound that only grew with the cooling would, by arithmetic, have claimed 170 of a 250 kW step after 100 s, so it was not built.

| | 0.3.0's | One floor |
|---|---|---|
| Lines, without tests | 1,168 | 1,025 |
| Numbers written in the code, but for 0, 1, 2 and 1,000 | 62 | 47 |
| What a miss can move | A trim at three speeds, three gains and a level | The floor |
| `scenarios/conditions` at a tenth: promises broken; runs not steady | 0; 5 | 0; 4 |
| Mean cut for 120 kW with a slow meter; peak with a wrong scale | 128; 185 | 124; 152 |
| 400 random schedules at 4% that broke a promise | 2 | The same 2 |
| 400 more, with one of eight faults of the meter or jumps in load added to each | 11 | 7 |

Counts this small are noisy, so the finding is that nothing was lost. Both columns ran on one planner and one scorer.

## What was given up

- The filter learned a site's cooling share in one cut, to within 0.07. Now the config's is always used for forecasts. With true shares of 0, 0.1 and 0.4 against a configured 0.2, a unit test still holds 1,000 kW to within 30.
  But if the meter fails after a first cut, nothing has been learned from it.
- The gains from the accelerators' sensors stay. They are a separate witness, and say which pool is wrong, which the meter cannot.
- The rules for jumps, frozen meters and wrong scales stay, since each answers a fault in [the earlier entry](meter-as-witness.md). They are most of the numbers that are left, so the package shrank less than was hoped.

## Surprises

- A test of a meter stuck for 20 s had passed by accident. The filter learned from the stuck reading, the model's level moved by 1%, and that was taken for the fleet moving. A meter is now frozen once it rests five times longer than it has lately, between 5 and 20 s.
- The first reading fixed the floor even when the work around it was moving, and the old code had mended that by starting over. The floor is now set afresh until a reading comes in a steady moment.
- Other load that went off 6 s before a command was still `suspect`, so the baseline kept it, and status said `holding` at 83%. A likely fall now enters the baseline at once.
- Other load that came on while machines were silent was put down to them, and vanished from the estimate when they reported again. What their reports do not bear out now goes to the floor.
- A leader with no memory that heard no gate took them all for idle, and put the first reading down to nobody. In an upgrade it said `holding` at 9.1 kW for a true 3 to 4.
  That reading now goes to the silent machines at once, and until it comes they are taken as busy. On real processes the first status was then within 0.6 kW.

## What is left

- Two falls of other load within 5 s restart the wait for confirmation, so status can be low for over 10 s. Letting the second confirm the first moved that failure, on the one seed that showed it, and did not end it. It was taken out.
- If a meter steps up and then dies, the step is kept, and status stays low by it.
