# Steering by forecast, with the meter as a slow trim

## The problem

A closed instance keeps drawing for up to 19 s, and the meter is 2 s late. A loop that closes instances until the meter reads the target has by then closed far too
many. The `pid` rival is that loop; [results](../docs/results.md) has its figures.

## The design

The plant is lopsided: closing acts over seconds, but waking acts within one plan. So there is no need to guess the right number of instances at the command.
Close everything that latency allows, and wake as the forecast 0.8 s ahead crosses the aim. The forecast needs only the chance that each running answer ends in that time.
On the reference run t90 is 4.6 to 4.9 s, against 4.0 to 4.2 s if nothing at all is admitted, and the peak is under 103% of the command.

Three details mattered:

- **Two loops.** A large instance opened by mistake takes 19 s to give back, and a small one 3 s. So a steady-state model sets the large pool, and only the small pool follows the fast forecast, until it runs out of range.
- **A life table, not a histogram of finished answers.** Finished answers under-count long ones for exactly as long as they matter. Counting how many running answers pass each length needs
  nothing but the reports, and finds a cap such as 1,024 tokens.
- **A fallback set in each plan.** The first plans of a cut close far more than the command needs. If the controllers died then, holding "the last plan" would cut 2,000 kW instead of 1,200. Each plan therefore also names the settled allocation, and stale plans fall back to that.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| A 150 kW cut peaked at 194 kW | The forecast assumed that the 20 empty solos would fill. Some are always empty, so it read 20 kW high | Subtract standing vacancies: peak 179 kW |
| Cuts averaged 99.3 to 100.4% | The meter reads 0.5% high, and a 30-sample baseline is a few kW off | Margin from 1.5% to 2%, and at least 0.9 of the traffic's noise |
| A small cut moved 7 to 17% of flexible work | Near the deadline, noise made the forecast look late | No such move in the last 2 s |
| With Mooncake's prompts the least open set grew 2.3 times, and 67% of flexible work moved | It grew whenever 1% of requests overflowed, but a 100,000-token prompt always needs an empty instance | Tolerate 5%: 36% moved |
| Cuts of 400 and 700 kW peaked 25 to 40 kW over, about 5 s in | The forecast gave busy instances the doubled share that two choices give only to idle ones, and the margin added to it | Separate rates, and the margin comes in between 7 and 22 s: peaks of 423 and 732 kW. Allowing for the reports' travel time instead changed nothing, and made a fleet with equal answers swing |
| An island of routers and machines, cut off in mid-drain, left status at `holding` with 83% delivered | Its routers woke its machines, which the meter showed 4 s later | Machines that fall silent together with routers are assumed busy |
| A leader elected in mid-drain overshot by 10% | It compared a 2 s old meter reading with its model of the present | Readings from before a planner began are not compared |
| A leader with no memory woke 27 of 120 kW | It sized the open set from one report | For 1.5 s it keeps awake what is busy. Controllers also keep the memory on disk |
| Assuming an island busy made status wrong for 10 s when the controller itself was cut off | Every machine was "on an island", and the meter corrected slowly | The guess is made once, only for a minority of machines, and the meter overrules it within a second |
| After a spell with no reports, the estimate stayed 10% of the cut too low | Late readings from that spell were compared with the frozen model | They are ignored |
| After 15 s in which no plan reached the nodes, the cut stayed 10% short | The loops had learned from a fleet that was not obeying, and the error was then too large to count as "arrived", so it never unwound | Learn only while most gates get new plans; always allow unwinding |
| With answers that last minutes, power hunted by ±6% | In 0.8 s almost nothing ends, so the fast loop swung between its limits | Once it has arrived, the horizon is 17% of an answer's time. Testing both horizons at once brought the hunting back |
| The same traffic then dipped 20%, 25 s in | The forecast filled empty instances at the two-choice rate, but lanes fill them first | A fill rule for prepared pools. Discounting the drain instead changed nothing |

## Aiming against the present miss

A burst or a lull in prompts lasts a second or two, but the forecast expects mean traffic at once. So we tried aiming against half of the present miss, up to three deviations, once a cut has arrived. These are means of six seeds at a tenth of Larkspur, in kW, before and after:

| Traffic | Cut | Deviation | Deepest second | Least cut |
|---|---|---|---|---|
| Larkspur's peak | 120 | 1.17, 1.02 | 126.2, 125.9 | 118.5, 118.6 |
| `chats` | 120 | 1.46, 1.47 | 126.4, 126.1 | 116.4, 116.3 |
| `bursty-keys` | 120 | 4.75, 4.50 | 167.5, 166.1 | 132.8, 132.6 |
| `patel` | 60 | 3.52, 2.81 | 80.9, 79.0 | 59.1, 61.0 |
| `mooncake` | 60 | 4.05, 3.44 | 87.1, 84.1 | 64.1, 64.7 |
| `long-reasoning`, for ten minutes | 80 | 2.42, 2.02 | 92.1, 91.5 | 74.6, 75.9 |

As many runs were firm in each. But on a fiftieth of Larkspur the least cut of 24 kW fell from 23.1 to 22.4, and there `three-hours` dipped under 90% once. Firm comes first, so it was not kept.
The share was chosen on a small cut. The whole miss was no steadier there, and held it 2 kW deeper. Aiming only against misses that are too deep gave half the gain, and worse dips.

## Chosen without a comparison

Outside a cut the planner takes cooling as settled, and lets the meter's trim absorb the difference. A filter that starts on an idle fleet would be about 460 kW wrong and take minutes to forget it.
