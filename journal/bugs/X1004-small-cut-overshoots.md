# X1004 (open): a small cut runs deeper than a steady one may

**Found by** the comparison of the documents: the changelog of 0.4.0 called small commands as sure as large ones, and the results did not. All figures are from simulated accelerators.

**How it shows.** With no fault, 15 kW on a tenth of Larkspur is held at about 1.5 times that, and is outside the scorer's band for 2 to 6 of its 45 s, on three seeds. At a fifth, 30 kW peaks at 46 to 58.
No promise is broken, and status gives the true cut.

**Cause.** A cut aims deep enough that no dip of the traffic's noise takes it under 90% (`marginKW` in `core/allocate/steer.go`). On a small cut that margin takes up most of the band, so the noise passes its top.

A long hold passes the top now and then for the same reason: it meets rarer noise.

**Tried.** On 30 seeds that were not used to choose anything. The cut must stay over 13.5 kW to be firm, and under 26.1 to be steady.

| Steering | Firm | Steady | Mean, kW | Deviation | Worst dip |
|---|---|---|---|---|---|
| As shipped | 30 | 2 | 24.8 | 1.64 | 16.3 |
| [Aim against the present miss](../steering.md#aiming-against-the-present-miss), which made a smaller site dip | 30 | 4 | 25.0 | 1.34 | 17.2 |
| That, with a margin of 3.3 deviations for 4.3 | 30 | 10 | 22.4 | 1.40 | 14.9 |
| That, with 2.5 | 28 | 24 | 20.1 | 1.41 | 12.3 |

No margin is both. One of 3.3 is firm here, but [burstier traffic has dipped by 4.6](../forecast-variance.md#choosing-the-quantiles), and firm comes first. A fix needs less noise still.

A second attempt, on 15 other seeds. Each row adds to the one above, and all were firm.

| Steering | Steady | Mean, kW | Deepest second |
|---|---|---|---|
| [Forget the site's start](X1004-start-widens-the-margin.md), which was kept | 0 | 22.9 | 28.1 |
| Half of the margin at first, and all of it from 7 s | 2 | 22.9 | 27.5 |
| Believe measured noise down to a quarter of the model's variance, not a half | 5 | 22.3 | 27.0 |

Measuring errors against the gates' energy, and not a snapshot, changed nothing. What is left is the prompts' own noise, which comes and goes faster than a plan can act: 1.8 kW at an instant, and 1.5 over a second.
To stay 4.3 deviations over 13.5 kW, and 3 under 26.1, needs all of the band with an aim that is exactly right.

**Larger cuts.** These are listed in `openBugs` (`lab/virtual`). Each is 120 kW on 500 instances, with a bound of 131.1.

| Scenario | Cause | Why it is left |
|---|---|---|
| `bursty-keys` | The aim is about 155, to leave room for [the largest clump](C6-burst-wakes-an-instance-a-request.md) | A clump wakes its instances before any plan can act, so less room means false offers |
| `prefill-slows` | The noise is taken for 4.3 kW and is 3, since measured noise is believed only down to half of the model's variance | Believing a quarter mended five seeds of five. But with `mooncake` it left only 4 true deviations, and plain chat's noise is already at the half |
| `peak-with-faults` | Machines die, and their power goes at once. The planner takes them to be drawing until the meter says otherwise, 4 s later | They may only be cut off, and waking others for them would then leave the cut short |

**Test.** `TestASmallCutIsSteady` and `TestALongHoldIsNeverTooDeep` (`lab/virtual`) are expected to fail. The test of every scenario also shows it, and fails if a cut within the offer is unsteady on the shallow side.
