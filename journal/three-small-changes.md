# Three small changes to 0.3.0's planner

**Superseded** by [planner-redesign](planner-redesign.md). The planner that these changes mended was rewritten in 0.4.0.

Figures are from virtual time on simulated accelerators, on one seed at a fifth of Larkspur, with power multiplied by five.
An hour of the real day is watched for 420 s, and then asked for an impossible cut. "Truth" is the most that would have been firm then.

## The problem

0.3.0 had been tuned on one frozen window of the production mix. We first built a way to play any hour of a day table, and the offer fell apart in the afternoon:

| Traffic | Least offer | Median | Truth |
|---|---|---|---|
| Production mix | 961 | 1,074 | 1,227 |
| Hour 11 | 956 | 1,079 | 1,082 |
| Hour 14 | 396 | 797 | 1,010 |
| Hour 16 | 315 | 685 | 937 |

Those hours have many answers of a few tokens. A gate reads an engine every 48 ms, so for such an answer the measured time a token is mostly that wait.
The planner took it for slow lanes, and loosened them until they were no better than spreading.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Take an answer's pace from the engine's steps, not from when the gate read it | Hour 14: least 396, truth 1,010. Hour 16: 315, 937 | 1,102, 1,162 and 1,032, 1,156 |
| The same, over 14 workloads | Least 315, mean median 1,217, mean truth 1,299 | 947, 1,278, 1,322 |
| Aim past a small command by the noise | 5 of 12 commands for 100 or 250 kW firm | 12 of 12 |
| Move a fifth of flexible requests ahead, heaviest first | Truth 1,082 at hour 11, 1,155 at hour 12, 1,227 on the production mix | 1,287, 1,311 and 1,358 |

The first was measured as a one-line edit to the gate, and then built into the [new planner](planner-redesign.md), whose reports carry each answer's step time. The other two were committed on the old one.

## What they did not mend

- In 8 of the 14 workloads the small pool's p99 was 1.54 to 1.69 times spreading's, where 1.5 is allowed. Nobody had checked that pool.
- The small pool drew 0.75 to 0.97 of spreading's power, which gave away offer. With work moved ahead it drew 1.12.
- One bias had cost two thirds of the offer, and the next would too.
