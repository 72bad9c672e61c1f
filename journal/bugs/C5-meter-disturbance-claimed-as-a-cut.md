# Three disturbances of the meter were claimed as a cut

**Found by** 2,000 random fault schedules on unused seeds. All figures are from simulated accelerators, for a cut of 48 kW.

| Schedule | How it showed | Cause | Fix |
|---|---|---|---|
| 5000725 | The baseline was 9 kW high | Traffic jumped in a new site's first 30 s, so the meter set the floor again. Other load came on just then, and was written into the whole past | Seconds that a trusted meter gave are kept |
| 6000026 | Status gave 69 kW for 52, for a second | No machine reported, and one low spike was put down to them | Beyond the meter's band, their fall is claimed only as far as two readings show it |
| 6000979 | `holding` at 42 to 43 kW for much of the hold | The meter stepped down 7 kW, inside its band, 7 s before the command. That was then credited to the cut's cooling | Only a fall since the command can be |

The last is mended in part. The cut is now 45.3 kW for 43.9, and one reading is under 90%. The rest of that step is within what is allowed for the meter's noise.

**Tests.** `TestNeitherEarlierLoadNorALowSpikeIsClaimedAsACut` and `TestAFallBeforeACommandIsNotCreditedToItsCooling`.

**Cost.** Status follows a real fall of silent machines a second later.
