# `holding` was announced within the estimate's error

**Found by** a count of every `holding` under 90% in 1,000 random fault schedules, which is stricter than the scorer. All figures are from simulated accelerators.

**How it showed.** Status said `holding` at a true 42.4 of 48 kW (2000509, 2000653). With no meter and no reports it gave 5.8 kW for 2.3 (1040461). A new leader ignored a first reading that was 24 kW high (2000085).

**Cause.** The margin was 1.5% of the cut, whatever the meter's noise and however many machines were silent. Two kinds of doubt were not counted at all.

**Fix.**
- To announce a hold, the cut must clear 90% by 2.5 standard deviations of the meter's usual miss and of what silent machines may do, up to 97%. Staying in it takes the old margin. With the wide one for both, status flapped: 1,869 announcements for 1,393, and each is a chance for unseen load to make one false.
- With no meter, one standard deviation of what silent machines may do comes off the claim.
- A high reading that a new leader cannot check, or that is put down to silent machines, comes off at once. So does one that such machines deny when they report again, which had kept `holding` for 2 s more (3000710).

**Tests.** `TestAHoldIsAnnouncedOnlyWhenItIsClearOfTheEstimatesError`, and four in `metering/doubt_test.go`.

**Cost.** `holding` comes a little later. With neither meter nor reports, status may say `short` of a cut that is met.

## Beside very long prompts

On a fiftieth of `workloads/mooncake`, seed 5 newly said `holding` at a true 9.6 of 12 kW, just after a dip. The model was 2 kW low for a second among long prefills, and past the deadline one good estimate was enough to announce a hold.
A cut that was missing after its deadline must now be back for 3 s, in which a meter has usually shown it. Until then status says `shedding`. The test is `TestAHoldThatWasLostIsAnnouncedAgainOnlyOnceItHasLasted`.

## `short` of a cut that was whole

On a fiftieth of `workloads/long-answers`, seed 6 said `short` for 12 s at a steady 24.4 of 24 kW. The forecast for 2 s ahead carried steering's bias, which had wound up to 1.6 kW.
In a hold, a cut that is all there is no longer short on that forecast alone. The test is `TestAHoldThatIsWholeIsNotShortOnAForecastAlone`.
