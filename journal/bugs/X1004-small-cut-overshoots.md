# X1004 (open): a small cut runs deeper than a steady one may

**Found by** the comparison of the documents: the changelog of 0.4.0 called small commands as sure as large ones, and the results did not. All figures are from simulated accelerators.

**How it shows.** With no fault, 15 kW on a tenth of Larkspur is held at 1.5 to 1.7 times that, and is outside the scorer's band for 3 to 16 of its 45 s, on three seeds. At a fifth, 30 kW peaks at 46 to 58.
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

**Larger cuts.** Once the test of every scenario asserted `too_deep`, these runs failed. The same margin is the likely cause in the first three, but none was traced further.

| Scenario | Seeds of 1 to 6 | Cut, kW | Bound | First second over it |
|---|---|---|---|---|
| `bursty-keys` | All | 120 | 131.1 | 134.5 to 139.5, within 12 s |
| `prefill-slows` | 1, 5 | 120 | 131.1 | 132.7 and 131.5, in the hold |
| `longer-key` | 4, 5, 6 | 400 | 435 | 435.4 to 440.3, within 19 s |
| `peak-with-faults` | 4 | 120 | 131.1 | 134.9, 3 s after machines die |

All but `longer-key` play that size only on seeds whose smaller fleet is not firm. They are listed in `openBugs` (`lab/virtual`).

**Test.** `TestASmallCutIsSteady` and `TestALongHoldIsNeverTooDeep` (`lab/virtual`) are expected to fail.
